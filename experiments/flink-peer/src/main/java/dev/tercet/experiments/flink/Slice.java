package dev.tercet.experiments.flink;

import dev.tercet.experiments.core.Longs;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Keeps every subscriber's neighbours of one colour, and credits the triangles whose apex has that colour. */
final class Slice implements Step {
    long touched;

    private final int colours;
    private Longs rows = new Longs();
    private Neighbours neighbours = new Neighbours();
    /** Subscribers of this colour have dense ids from 1, which halves the sets and makes summing credits cheap. */
    private Longs ids = new Longs();

    private long[] numbers = new long[16];
    private int lastId;
    private int[] closedById = new int[16];
    private int[] credited = new int[16];
    private int creditedCount;
    private int[] common = new int[16];

    Slice(int colours) {
        this.colours = colours;
    }

    @Override
    public void run(long epoch, int self, List<long[]> messages, Consumer<long[]> out) {
        Batch[] credits = Batch.several(colours);
        int[] slots = new int[2 * GROUP];
        for (long[] ends : messages) {
            for (int from = Batch.PAIRS; from < ends.length; from += slots.length) {
                int count = Math.min(slots.length, ends.length - from);
                findRows(ends, from, count, slots);
                for (int i = 0; i < count; i += 2) {
                    long u = ends[from + i];
                    long v = ends[from + i + 1];
                    int closed = close(rows.get(slots[i]), rows.get(slots[i + 1]));
                    if (closed > 0) {
                        credits[colour(u)].add(u, closed);
                        credits[colour(v)].add(v, closed);
                    }
                    link(self, slots[i], v);
                    link(self, slots[i + 1], u);
                }
            }
        }
        while (creditedCount > 0) {
            int id = credited[--creditedCount];
            credits[self].add(numbers[id], closedById[id]);
            closedById[id] = 0;
        }
        for (int colour = 0; colour < colours; colour++) {
            out.accept(credits[colour].message(colour, self));
        }
    }

    @Override
    public Step copy() {
        Slice copy = new Slice(colours);
        copy.rows = rows.copy();
        copy.neighbours = neighbours.copy();
        copy.ids = ids.copy();
        copy.numbers = numbers.clone();
        copy.lastId = lastId;
        copy.closedById = new int[numbers.length];
        copy.credited = new int[numbers.length];
        return copy;
    }

    private void findRows(long[] ends, int from, int count, int[] slots) {
        rows.reserve(count);
        rows.touch(ends, from, from + count, 1);
        for (int i = 0; i < count; i++) {
            slots[i] = rows.slot(ends[from + i]);
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += neighbours.touch(rows.get(slots[i]));
        }
        touched = sum;
    }

    private int close(long a, long b) {
        long smaller = Neighbours.size(a) < Neighbours.size(b) ? a : b;
        if (common.length <= 4 * Neighbours.size(smaller)) {
            common = new int[8 * Neighbours.size(smaller)];
        }
        int found = neighbours.intersect(smaller, smaller == a ? b : a, common);
        for (int i = 0; i < found; i++) {
            credited[creditedCount] = common[i];
            creditedCount += closedById[common[i]]++ - 1 >>> 31;
        }
        return found;
    }

    private void link(int self, int slot, long neighbour) {
        if (colour(neighbour) == self) {
            rows.set(slot, neighbours.add(rows.get(slot), id(neighbour)));
        }
    }

    private int id(long number) {
        ids.reserve(1);
        int slot = ids.slot(number);
        if (ids.get(slot) == 0) {
            if (++lastId == numbers.length) {
                numbers = Arrays.copyOf(numbers, lastId + lastId / 2);
                closedById = Arrays.copyOf(closedById, numbers.length);
                credited = Arrays.copyOf(credited, numbers.length);
            }
            numbers[lastId] = number;
            ids.set(slot, lastId);
        }
        return (int) ids.get(slot);
    }

    private int colour(long number) {
        return Numbers.part(number, 0, colours);
    }
}
