package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Entries with a byte each, on their way to another group in a round outside any {@link Pass}.
 *
 * <pre>
 * {@link Wire} = version (1) | rounds that the sender has {@link DueEdges} for (4) | number of entries (4)
 *        | list of their keys | list of their neighbours | their bytes
 * </pre>
 */
final class Parcel {
    final Entries entries = new Entries();
    private final LongList values = new LongList();

    /** The most that any of the senders needs. So all receivers see the same. */
    private int rounds;

    static List<Parcel> forEachOf(Grouping grouping) {
        return Stream.generate(Parcel::new).limit(grouping.groups()).toList();
    }

    void add(long key, long neighbour, int value) {
        entries.add(key, neighbour);
        values.add(value);
    }

    int value(int index) {
        return (int) values.values[index];
    }

    int rounds() {
        return rounds;
    }

    static List<byte[]> encode(List<Parcel> parcels) {
        return parcels.stream().map(parcel -> parcel.encode(0)).toList();
    }

    /** Joins one from each sender. */
    static Parcel decode(List<byte[]> messages) {
        Parcel all = new Parcel();
        for (byte[] message : messages) {
            Wire.Reader in = new Wire.Reader(message);
            all.rounds = Math.max(all.rounds, (int) in.field(Integer.BYTES));
            long size = in.field(Integer.BYTES);
            in.list(size, all.entries.keys);
            in.list(size, all.entries.neighbours);
            for (long i = 0; i < size; i++) {
                all.values.add(in.field(1));
            }
        }
        return all;
    }

    /** Sorts the entries, which must be distinct, and returns their bytes in the new order. */
    byte[] sort() {
        int[] order = new EntrySort(entries).run();
        byte[] sorted = new byte[order.length];
        for (int i = 0; i < order.length; i++) {
            sorted[i] = (byte) values.values[order[i]];
        }
        return sorted;
    }

    byte[] encode(int roundsNeeded) {
        int size = entries.size();
        Wire.Writer out = new Wire.Writer(16 + 15 * size)
                .field(Wire.VERSION, 1)
                .field(roundsNeeded, Integer.BYTES)
                .field(size, Integer.BYTES)
                .list(entries.keys.values, 0, size)
                .list(entries.neighbours.values, 0, size);
        Arrays.stream(values.values, 0, size).forEach(value -> out.field(value, 1));
        return out.seal();
    }
}
