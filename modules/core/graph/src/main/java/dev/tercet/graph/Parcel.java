package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Entries with a {@link Value} each, or a byte in the place of its age, on their way to another group.
 *
 * <pre>
 * {@link Wire} = version (1) | rounds that the sender has {@link DueEdges} for (4) | number of entries (4)
 *        | list of their keys | list of their neighbours | their ages (1 each) | a {@link ValueList} of their dates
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

    void add(long key, long neighbour, long value) {
        entries.add(key, neighbour);
        values.add(value);
    }

    long value(int index) {
        return values.values[index];
    }

    int rounds() {
        return rounds;
    }

    static List<byte[]> encode(List<Parcel> parcels) {
        return parcels.stream().map(parcel -> parcel.encode(0)).toList();
    }

    /** Joins one from each sender. */
    static Parcel decode(List<byte[]> messages) {
        return decode(messages, new Parcel());
    }

    /** Adds them to the given one, and returns that. */
    static Parcel decode(List<byte[]> messages, Parcel all) {
        for (byte[] message : messages) {
            Wire.Reader in = new Wire.Reader(message);
            all.rounds = Math.max(all.rounds, (int) in.field(Integer.BYTES));
            long size = in.field(Integer.BYTES);
            in.list(size, all.entries.keys);
            in.list(size, all.entries.neighbours);
            int first = all.values.size;
            for (long i = 0; i < size; i++) {
                all.values.add(in.field(1));
            }
            ValueList dates = ValueList.read(in, (int) size);
            for (int i = 0; i < size; i++) {
                all.values.values[first + i] |= dates.get(i);
            }
        }
        return all;
    }

    /** Sorts the entries, and keeps the least value of any that is repeated. Returns their values in the new order. */
    long[] sort() {
        int[] order = new EntrySort(entries).run();
        long[] sorted = new long[order.length];
        entries.keys.size = entries.neighbours.size = 0;
        for (int i = 0; i < order.length; i++) {
            int last = entries.size() - 1;
            if (last >= 0 && entries.key(last) == entries.key(i) && entries.neighbour(last) == entries.neighbour(i)) {
                sorted[last] = Math.min(sorted[last], values.values[order[i]]);
            } else {
                sorted[last + 1] = values.values[order[i]];
                entries.addIf(1, entries.key(i), entries.neighbour(i));
            }
        }
        values.values = sorted;
        values.size = entries.size();
        return values.toArray();
    }

    /** Once it is sorted: the value that it has for each of some sorted entries, or else the given one. */
    long[] valuesOf(Entries wanted, long orElse) {
        long[] found = new long[wanted.size()];
        Arrays.fill(found, orElse);
        for (int i = 0, row = 0; i < found.length && row < entries.size(); i++) {
            row = entries.rowStart(row, wanted.key(i));
            int end = entries.rowStart(row, wanted.key(i) + 1);
            int place = Arrays.binarySearch(entries.neighbours.values, row, end, wanted.neighbour(i));
            if (place >= 0) {
                found[i] = values.values[place];
            }
        }
        return found;
    }

    byte[] encode(int roundsNeeded) {
        int size = entries.size();
        Wire.Writer out = new Wire.Writer(16 + 15 * size)
                .field(Wire.VERSION, 1)
                .field(roundsNeeded, Integer.BYTES)
                .field(size, Integer.BYTES)
                .list(entries.keys.values, 0, size)
                .list(entries.neighbours.values, 0, size);
        long[] dates = new long[size];
        for (int i = 0; i < size; i++) {
            out.field(Value.age(value(i)), 1);
            dates[i] = Value.of(Ages.NONE, Value.date(value(i)));
        }
        ValueList.of(dates, 0, size).writeTo(out);
        return out.seal();
    }
}
