package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.SplittableRandom;

/** {@code ApplyCost ROWS ENTRIES EPOCHS}: sorts each epoch's random entries, and applies them to one part's deltas. */
public final class ApplyCost {
    private static final int SHARDS = 16;
    private static final ThreadMXBean THREAD = ManagementFactory.getThreadMXBean();

    public static void main(String[] args) {
        int rows = Integer.parseInt(args[0]) / SHARDS;
        int size = Integer.parseInt(args[1]) / SHARDS;
        int epochs = Integer.parseInt(args[2]);
        run(rows, size, epochs / 4);
        System.out.println(run(rows, size, epochs));
    }

    private static String run(int rows, int size, int epochs) {
        Delta[] deltas = new Delta[SHARDS];
        Arrays.setAll(deltas, _ -> new Delta(SHARDS));
        SplittableRandom random = new SplittableRandom(1);
        long sortNanos = 0;
        long applyNanos = 0;
        for (int batch = 0; batch < epochs * SHARDS; batch++) {
            int shard = batch % SHARDS;
            Entries entries = new Entries(size);
            long[] edits = new long[size];
            for (int i = 0; i < size; i++) {
                long key = (long) shard << 46 | Numbers.hash(random.nextInt(rows), shard) >>> 18;
                entries.add(key, 47_000_000_000L + random.nextInt(1_000_000_000));
                edits[i] = Value.gain(random.nextBoolean() ? Value.of(0, 77_777) : Value.NONE);
            }
            long began = THREAD.getCurrentThreadCpuTime();
            entries.sort();
            long sorted = THREAD.getCurrentThreadCpuTime();
            deltas[shard].apply(entries, edits, 1);
            sortNanos += sorted - began;
            applyNanos += THREAD.getCurrentThreadCpuTime() - sorted;
        }
        Arrays.stream(deltas).forEach(Delta::close);
        long count = (long) epochs * SHARDS * size;
        return "ns an entry: sorting " + sortNanos / count + ", applying " + applyNanos / count;
    }
}
