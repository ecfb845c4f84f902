package dev.tercet.experiments.flink;

import dev.tercet.model.Numbers;
import java.util.List;
import java.util.function.Consumer;

/** Keeps a hash set of its share of the edges, and sends the new ones to every slice. */
final class Dedupe implements Step {
    private static final double MAX_LOAD = 0.8;
    /** Doubling would be faster to write, and would overstate the memory that the job needs. */
    private static final double GROWTH = 1.5;

    long touched;

    private final int slices;
    private long[] cells = new long[1024];
    private int size;

    Dedupe(int slices) {
        this.slices = slices;
    }

    @Override
    public void run(long epoch, int self, List<long[]> messages, Consumer<long[]> out) {
        Batch fresh = new Batch();
        long[] ends = messages.getFirst();
        reserve(ends.length / 2);
        for (int from = Batch.PAIRS; from < ends.length; from += 2 * GROUP) {
            int to = Math.min(ends.length, from + 2 * GROUP);
            long sum = 0;
            for (int i = from; i < to; i += 2) {
                sum += cells[home(ends[i], ends[i + 1])];
            }
            touched = sum;
            for (int i = from; i < to; i += 2) {
                if (add(ends[i], ends[i + 1])) {
                    fresh.add(ends[i], ends[i + 1]);
                }
            }
        }
        for (int slice = 0; slice < slices; slice++) {
            out.accept(fresh.message(slice, self));
        }
    }

    @Override
    public Step copy() {
        Dedupe copy = new Dedupe(slices);
        copy.cells = cells.clone();
        copy.size = size;
        return copy;
    }

    private boolean add(long u, long v) {
        int at = home(u, v);
        for (; cells[at] != 0; at = at + 2 == cells.length ? 0 : at + 2) {
            if (cells[at] == u && cells[at + 1] == v) {
                return false;
            }
        }
        cells[at] = u;
        cells[at + 1] = v;
        size++;
        return true;
    }

    private void reserve(int more) {
        if (size + more > MAX_LOAD * cells.length / 2) {
            long[] old = cells;
            cells = new long[2 * (int) (GROWTH * (size + more) / MAX_LOAD)];
            size = 0;
            for (int at = 0; at < old.length; at += 2) {
                if (old[at] != 0) {
                    add(old[at], old[at + 1]);
                }
            }
        }
    }

    /** Rises with the hash, so that growing reads and writes memory in order. */
    private int home(long u, long v) {
        return 2 * (int) ((Numbers.hash(u, v) >>> 32) * (cells.length / 2) >>> 32);
    }
}
