package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes one group's changes from a {@link Sketch}, in two steps, between which the groups exchange letters. Both fail
 * with CORRUPT if the records or the letters are not those that the sketch was made for.
 *
 * <pre>
 * letter = version (1) | for each second entry: twice its key, plus 1 if it departs (7) | its neighbour (7)
 * </pre>
 */
public final class Tracing {
    private static final int FIELD_BYTES = 7;

    /** Changes that still lack their second entries and their place in the shard's chain of checksums. */
    private record Draft(int shard, int flags, long duty, long checksumBefore, Entries first, ValueList values) {
        boolean has(int flag) {
            return (flags & flag) != 0;
        }

        Changes.Cause cause() {
            return Changes.Cause.values()[flags & Sketch.CAUSE];
        }
    }

    private final Grouping grouping;
    private final Sharding sharding;
    private final int index;
    private final long epoch;
    private final Wire.Reader in;
    private final long flags;
    private final long fingerprint;
    private final int size;
    private final List<Draft> drafts = new ArrayList<>();

    public Tracing(Grouping grouping, int index, long epoch, byte[] sketch) {
        this.grouping = grouping;
        this.sharding = grouping.sharding();
        this.index = index;
        this.epoch = epoch;
        this.in = new Wire.Reader(sketch);
        this.flags = in.field(1);
        this.fingerprint = in.field(Long.BYTES);
        this.size = in.varint();
    }

    /** How many records and entries it will hold, together. */
    public int size() {
        return size;
    }

    public boolean needsRecords() {
        return (flags & Sketch.NEEDS_RECORDS) != 0;
    }

    /** Other groups may need this one's letters even if it does not need theirs. */
    public boolean needsLetters() {
        return (flags & Sketch.NEEDS_LETTERS) != 0;
    }

    /** Returns a letter for each group, this one included. */
    public List<byte[]> begin(Edges records) {
        Entries candidates = Sketch.sorted(sharding, records);
        Wire.Writer[] letters = new Wire.Writer[grouping.groups()];
        int expectedBytes = 2 * FIELD_BYTES * (candidates.size() / letters.length / 2 + 1);
        Arrays.setAll(letters, _ -> new Wire.Writer(expectedBytes).field(Wire.VERSION, 1));
        long duty = 0;
        for (int left = in.varint(); left > 0; left--) {
            int shard = in.varint();
            int own = (int) in.field(1);
            Corrupt.unless((own & Sketch.CAUSE) < Changes.Cause.values().length, "changes have an unknown cause");
            duty = (own & Sketch.HAS_DUTY) == 0 ? duty : in.field(Long.BYTES);
            long checksum = (own & Sketch.HAS_CHECKSUM) == 0 ? 0 : in.field(Long.BYTES);
            Entries first = Selection.read(in, candidates);
            ValueList values = (own & Sketch.HAS_VALUES) == 0 ? ValueList.EMPTY : ValueList.read(in, first.size());
            Draft draft = new Draft(shard, own, duty, checksum, first, values);
            drafts.add(draft);
            if (draft.cause() == Changes.Cause.EDGES) {
                post(first, Selection.read(in, first), draft.has(Sketch.DEPARTURES), letters);
            }
        }
        return Arrays.stream(letters).map(Wire.Writer::seal).toList();
    }

    /** @param letters all that the groups have for this one, in any order; or none, unless it {@link #needsLetters} */
    public List<Changes> finish(List<byte[]> letters) {
        int most = letters.stream().mapToInt(letter -> letter.length).sum() / (2 * FIELD_BYTES);
        Entries arriving = new Entries(most);
        Entries departing = new Entries();
        for (byte[] letter : letters) {
            for (Wire.Reader entries = new Wire.Reader(letter); entries.remaining() > 0; ) {
                long head = entries.field(FIELD_BYTES);
                ((head & 1) == 0 ? arriving : departing).add(head >>> 1, entries.field(FIELD_BYTES));
            }
        }
        arriving.sort();
        departing.sort();
        List<Changes> all = new ArrayList<>();
        Map<Integer, Long> checksums = new HashMap<>();
        for (Draft draft : drafts) {
            long before =
                    draft.has(Sketch.HAS_CHECKSUM) ? draft.checksumBefore : checksums.getOrDefault(draft.shard, 0L);
            all.add(complete(draft, before, draft.has(Sketch.DEPARTURES) ? departing : arriving));
            checksums.put(draft.shard, all.getLast().checksumAfter());
        }
        Corrupt.unless(
                in.remaining() == 0 && Sketch.fingerprint(all) == fingerprint,
                "a sketch gives other changes than it was made from");
        return all;
    }

    private void post(Entries first, Entries kept, boolean departs, Wire.Writer[] letters) {
        for (int i = 0, nextKept = 0; i < first.size(); i++) {
            long key = first.key(i);
            long otherKey = sharding.key(first.neighbour(i));
            int group = grouping.groupOfKey(grouping.groupOfKey(key) == index ? otherKey : key);
            if (nextKept < kept.size() && kept.key(nextKept) == key && kept.neighbour(nextKept) == first.neighbour(i)) {
                group = index;
                nextKept++;
            }
            letters[group]
                    .field(otherKey << 1 | (departs ? 1 : 0), FIELD_BYTES)
                    .field(sharding.number(key), FIELD_BYTES);
        }
    }

    private Changes complete(Draft draft, long checksumBefore, Entries received) {
        boolean isOfEdges = draft.cause() == Changes.Cause.EDGES;
        Entries entries = isOfEdges ? Entries.merge(draft.first, Selection.read(in, received)) : draft.first;
        long[] values = new long[entries.size()];
        for (int i = 0, taken = 0; taken < draft.first.size() && i < values.length; i++) {
            int hasValue = isOfEdges ? Sketch.oneIfFirst(sharding, entries.key(i), entries.neighbour(i)) : 1;
            values[i] = draft.values.get(taken) & -hasValue;
            taken += hasValue;
        }
        HalfEpoch half = new HalfEpoch(epoch, draft.has(Sketch.DEPARTURES));
        return Changes.of(draft.shard, half, draft.cause(), draft.duty, checksumBefore, entries, values);
    }
}
