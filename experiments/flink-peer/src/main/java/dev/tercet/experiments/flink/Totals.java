package dev.tercet.experiments.flink;

import dev.tercet.experiments.core.Longs;
import java.util.List;
import java.util.function.Consumer;

/** Keeps its subscribers' totals, and reports the epoch's credits and, at the end, a fingerprint of the totals. */
record Totals(Longs totals, long lastEpoch) implements Step {
    @Override
    public void run(long epoch, int self, List<long[]> messages, Consumer<long[]> out) {
        long credits = 0;
        for (long[] message : messages) {
            totals.addAll(message, Batch.PAIRS, message.length);
            for (int i = Batch.PAIRS + 1; i < message.length; i += 2) {
                credits += message[i];
            }
        }
        out.accept(new long[] {0, self, credits, epoch == lastEpoch ? totals.fingerprint() : 0});
    }

    @Override
    public Step copy() {
        return new Totals(totals.copy(), lastEpoch);
    }
}
