package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Entries that one shard gained or lost in a half-epoch. This is a record of the change log: a file and the changes
 * since its epoch restore a shard, with no help from other shards. Immutable.
 *
 * <pre>
 * {@link Wire} = version (1) | shard (2) | position of the half-epoch (8) | cause (1) | duty (8)
 *        | checksum before (8) | number of entries (4) | list of their keys | list of their neighbours
 *        | for entries that come or go: the {@link ValueList} with which they do
 *        | for those that only get other {@link Ages}: each one's old age (1) and new age (1)
 * </pre>
 *
 * Formats 5 to 8 wrote no values, and changed the ages of entries that came or went in records of their own. Those logs
 * are still replayed as they are.
 */
public final class Changes {
    /** Stored by ordinal. Entries move between groups when a subscriber becomes one of the {@link Hubs}, or stops. */
    enum Cause {
        EDGES,
        MOVE_OUT,
        MOVE_IN,
        AGES,
        /** Entries that have just moved out move in again with earlier dates. */
        LOWERED,
        /** The same, by live calls, and from dates that still had their minutes. These may reveal a ring. */
        LOWERED_LIVE
    }

    private static final int CAUSE_OFFSET = 1 + Short.BYTES + Long.BYTES;

    public interface Visitor {
        /** @param change the edit (see {@link Value}) that adds an entry which comes or goes, or that renews its age */
        void change(long key, long neighbour, long change);
    }

    /** Decodes one record after another into the same memory, so each holds only until the next. */
    public static final class Reader {
        private final Entries entries = new Entries();

        public Changes read(byte[] bytes, int offset, int length) {
            entries.keys.size = entries.neighbours.size = 0;
            return decode(new Wire.Reader(bytes, offset, length), entries);
        }
    }

    private final int shard;
    private final HalfEpoch half;
    private final Cause cause;
    private final long duty;
    private final long checksumBefore;
    private final Entries entries;

    /** The old and the new age of each entry, if only those change. */
    private final byte[] ages;

    private final ValueList values;
    private final int size;
    /** If it is there, it stands in for the entries, ages and values, which are then empty. */
    private final @Nullable Supplier<byte[]> packed;

    /** 0 until it is first needed, since many readers of the log never ask. */
    private volatile long sum;

    Changes(int shard, HalfEpoch half, Cause cause, long duty, long checksumBefore, Entries entries) {
        this(shard, half, cause, duty, checksumBefore, entries, ValueList.EMPTY);
    }

    Changes(int shard, HalfEpoch half, Cause cause, long duty, long checksumBefore, Entries entries, ValueList values) {
        this(shard, half, cause, duty, checksumBefore, entries, values, new byte[0]);
    }

    Changes(
            int shard,
            HalfEpoch half,
            Cause cause,
            long duty,
            long checksumBefore,
            Entries entries,
            ValueList values,
            byte[] ages) {
        this.values = values;
        this.ages = ages;
        this.shard = shard;
        this.half = half;
        this.cause = cause;
        this.duty = duty;
        this.checksumBefore = checksumBefore;
        this.entries = entries;
        size = entries.size();
        packed = null;
    }

    private Changes(Changes whole, Supplier<byte[]> packed) {
        this.packed = packed;
        shard = whole.shard;
        half = whole.half;
        cause = whole.cause;
        duty = whole.duty;
        checksumBefore = whole.checksumBefore;
        sum = whole.sum();
        size = whole.size;
        entries = new Entries();
        ages = new byte[0];
        values = ValueList.EMPTY;
    }

    /** @param valuesOrAges as {@link #valuesOrAges} gives them */
    static Changes of(
            int shard,
            HalfEpoch half,
            Cause cause,
            long duty,
            long checksumBefore,
            Entries entries,
            long[] valuesOrAges) {
        if (cause != Cause.AGES) {
            ValueList values = ValueList.of(valuesOrAges, 0, entries.size());
            return new Changes(shard, half, cause, duty, checksumBefore, entries, values);
        }
        byte[] ages = new byte[2 * entries.size()];
        for (int i = 0; i < entries.size(); i++) {
            ages[2 * i] = (byte) Value.date(valuesOrAges[i]);
            ages[2 * i + 1] = (byte) Value.age(valuesOrAges[i]);
        }
        return new Changes(shard, half, cause, duty, checksumBefore, entries, ValueList.EMPTY, ages);
    }

    /** Each entry's value; or its new age, with the old one in the place of a date. These changes must be {@link #loose}. */
    long[] valuesOrAges() {
        long[] all = new long[size];
        for (int i = 0; i < size; i++) {
            all[i] = isOfAges() ? Value.of(ages[2 * i + 1] & Ages.MASK, ages[2 * i] & Ages.MASK) : values.get(i);
        }
        return all;
    }

    /** The checksums leave the dates out. These changes must be {@link #loose}. */
    int hashOfValues() {
        return values.hash();
    }

    Cause cause() {
        return cause;
    }

    /** In a loop so plain that the compiler takes several entries at once. */
    private long sumOfEntries() {
        long[] keys = entries.keys.values;
        long[] neighbours = entries.neighbours.values;
        long hashes = 0;
        for (int i = 0, end = entries.size(); i < end; i++) {
            hashes += Digest.hash(keys[i], neighbours[i]);
        }
        return hashes;
    }

    private long sumOfAges() {
        long hashes = 0;
        for (int i = 0; i < entries.size(); i++) {
            long key = entries.key(i);
            long neighbour = entries.neighbour(i);
            hashes += isOfAges()
                    ? Digest.hashOfAge(key, neighbour, ages[2 * i + 1] & Ages.MASK)
                            - Digest.hashOfAge(key, neighbour, ages[2 * i] & Ages.MASK)
                    : Digest.hashOfAge(key, neighbour, Value.age(values.get(i)));
        }
        return hashes;
    }

    /** The same changes in less heap. They are decoded again at each use. */
    public Changes packed() {
        if (packed != null) {
            return this;
        }
        byte[] bytes = encode();
        return packedIn(() -> bytes);
    }

    /** Like {@link #packed}, for a caller that keeps the encoded bytes anyway. */
    public Changes packedIn(Supplier<byte[]> bytes) {
        return new Changes(this, bytes);
    }

    public int shard() {
        return shard;
    }

    public HalfEpoch half() {
        return half;
    }

    /** How many entries change. */
    public int size() {
        return size;
    }

    /** The neighbours that the subscriber gained or lost in this shard, ascending. */
    public long[] flipped(Sharding sharding, long subscriber) {
        return entries().row(sharding.key(subscriber));
    }

    /** Visits the entries that come or go. */
    public void forEach(Excerpt.Visitor visitor) {
        Entries flipped = entries();
        for (int i = 0; i < flipped.size(); i++) {
            visitor.entry(flipped.key(i), flipped.neighbour(i));
        }
    }

    /** Visits the entries that come, go, or get other ages. */
    public void forEachChange(Visitor visitor) {
        Changes loose = loose();
        for (int i = 0; i < size; i++) {
            visitor.change(loose.entries.key(i), loose.entries.neighbour(i), loose.change(i));
        }
    }

    /** Whether no edge arrives or departs, since entries only move between shards, or get other ages. */
    public boolean isMove() {
        return cause != Cause.EDGES;
    }

    /** The rows that only keep books do not count. The changes must be {@link #loose}. */
    boolean movesEdgesIn(Sharding sharding) {
        return cause == Cause.MOVE_IN
                && Arrays.stream(entries.keys.values, 0, size).anyMatch(key -> sharding.number(key) <= Numbers.MAX);
    }

    /** Whether those of its entries that come or go leave the shard. */
    public boolean removes() {
        return cause == Cause.MOVE_OUT || (cause == Cause.EDGES && half().departures());
    }

    /** Whether the encoded changes that begin there lower the dates of their entries. */
    public static boolean lowersDates(byte[] bytes, int offset) {
        int cause = bytes[offset + CAUSE_OFFSET];
        return cause == Cause.LOWERED.ordinal() || cause == Cause.LOWERED_LIVE.ordinal();
    }

    /** Whether it lowers dates in a way that may reveal a ring. */
    public boolean lowersLiveDates() {
        return cause == Cause.LOWERED_LIVE;
    }

    public byte[] encode() {
        if (packed != null) {
            return packed.get();
        }
        Wire.Writer out = new Wire.Writer(64 + 14 * size() + ages.length + values.bytes())
                .field(Wire.VERSION, 1)
                .field(shard, Short.BYTES)
                .field(half.position(), Long.BYTES)
                .field(cause.ordinal(), 1)
                .field(duty, Long.BYTES)
                .field(checksumBefore, Long.BYTES)
                .field(size(), Integer.BYTES)
                .list(entries.keys.values, 0, size())
                .list(entries.neighbours.values, 0, size());
        for (byte age : ages) {
            out.field(age & Ages.MASK, 1);
        }
        values.writeTo(out);
        return out.seal();
    }

    public static Changes decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public static Changes decode(byte[] bytes, int offset, int length) {
        return decode(new Wire.Reader(bytes, offset, length), new Entries());
    }

    private static Changes decode(Wire.Reader in, Entries entries) {
        int shard = (int) in.field(Short.BYTES);
        HalfEpoch half = HalfEpoch.at(in.field(Long.BYTES));
        int cause = (int) in.field(1);
        Corrupt.unless(cause < Cause.values().length, "changes have an unknown cause");
        long duty = in.field(Long.BYTES);
        long checksumBefore = in.field(Long.BYTES);
        long size = in.field(Integer.BYTES);
        in.list(size, entries.keys);
        in.list(size, entries.neighbours);
        byte[] ages = new byte[cause == Cause.AGES.ordinal() ? 2 * entries.size() : 0];
        for (int i = 0; i < ages.length; i++) {
            ages[i] = (byte) in.field(1);
        }
        ValueList values = ages.length > 0 ? ValueList.EMPTY : ValueList.read(in, entries.size());
        Corrupt.unless(in.remaining() == 0 && entries.isWellFormed(), "changes are out of order, or too long");
        return new Changes(shard, half, Cause.values()[cause], duty, checksumBefore, entries, values, ages);
    }

    /** 1 if the shard gains the entries, and -1 if it loses them. */
    int sign() {
        return switch (cause) {
            case EDGES -> half.sign();
            case MOVE_OUT -> -1;
            case MOVE_IN, AGES, LOWERED, LOWERED_LIVE -> 1;
        };
    }

    long duty() {
        return duty;
    }

    public long checksumBefore() {
        return checksumBefore;
    }

    public long checksumAfter() {
        return checksumBefore + sign() * sum();
    }

    /** Of the entries' hashes. */
    long sum() {
        if (sum == 0) {
            sum = (isOfAges() ? 0 : sumOfEntries()) + (isOfAges() || values.hasAges() ? sumOfAges() : 0);
        }
        return sum;
    }

    /** Those that come or go. */
    Entries entries() {
        return isOfAges() ? new Entries() : loose().entries;
    }

    /** Whether its entries all stay, and only get other ages. */
    public boolean isOfAges() {
        return cause == Cause.AGES;
    }

    /** The same changes, which are not {@link #packed}. */
    Changes loose() {
        return packed == null ? this : decode(packed.get());
    }

    /** Those that come, go, or get other ages. */
    Entries edited() {
        return loose().entries;
    }

    /** For each of the {@link #edited} entries, the edit (see {@link Value}) that makes its change, or undoes it. */
    long[] edits(boolean isUndo) {
        if (packed != null) {
            return loose().edits(isUndo);
        }
        long[] edits = new long[size];
        boolean gains = sign() > 0 != isUndo;
        for (int i = 0; i < size; i++) {
            edits[i] = gains || isOfAges() ? change(i) : Value.loss(values.get(i));
        }
        return edits;
    }

    /** As a {@link Visitor} gets it. These changes must be {@link #loose}. */
    long change(int index) {
        return isOfAges() ? (ages[2 * index] ^ ages[2 * index + 1]) & Ages.MASK : Value.gain(values.get(index));
    }
}
