package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One group's {@link Changes} of an epoch, without what another site knows anyway. A {@link Tracing} makes the same
 * changes from it, and reads no row to do so.
 *
 * <ul>
 *   <li>An entry that arrives or gets another age is nearly always one of the group's records, so about a bit names it.
 *   <li>An edge comes and goes with two entries. Only the <i>first</i>, at its smaller end, is in the sketch. The group
 *       that traces it sends the <i>second</i> to where it belongs, in a letter. That is the group of the other end,
 *       unless one end is a hub and the entry is <i>kept</i>.
 * </ul>
 *
 * Either is used only where it pays, and any entry can be written out. So a sketch is right whatever the changes are.
 *
 * <pre>
 * sketch  = version (1) | flags (1) | fingerprint (8) | records and entries in all | count | changes*
 * changes = shard | cause and flags (1) | duty (8) and checksum before (8), unless they follow from earlier changes
 *         | {@link Selection} of first entries, from the records | their {@link ValueList}
 *         | for edges: selection of those whose second is kept, from the first entries
 * </pre>
 *
 * A selection of second entries from the letters follows for each change of edges, after all of the above.
 */
public final class Sketch {
    static final int NEEDS_RECORDS = 1;
    static final int NEEDS_LETTERS = 2;

    static final int CAUSE = 0x0f;
    static final int DEPARTURES = 0x10;
    static final int HAS_DUTY = 0x20;
    static final int HAS_CHECKSUM = 0x40;
    static final int HAS_VALUES = 0x80;

    /**
     * Dealing a record at the shadow and sorting it at both sites takes longer than sending the seven bytes of one entry in
     * this many.
     */
    private static final int MOST_RECORDS_AN_ENTRY = 8;

    /** @param first for changes that are not of edges, all entries */
    private record Split(Changes changes, Entries first, long[] values, Entries second) {}

    private final Grouping grouping;
    private final Sharding sharding;
    private final int index;
    private final List<Split> splits = new ArrayList<>();

    public Sketch(Grouping grouping, int index, List<Changes> changes) {
        this.grouping = grouping;
        this.sharding = grouping.sharding();
        this.index = index;
        changes.forEach(some -> splits.add(split(some.loose())));
    }

    /** Whether it is worth naming entries by so many records. */
    public boolean gainsFrom(long records) {
        long named = splits.stream()
                .filter(split -> !split.changes.half().departures())
                .mapToLong(split -> split.first.size())
                .sum();
        return named * MOST_RECORDS_AN_ENTRY >= records;
    }

    /**
     * @param records the group's, or none if the reader is to do without them
     * @param leastLetterEntries the second entries are written out unless letters would have this many on average
     */
    public byte[] encode(Edges records, int leastLetterEntries) {
        Entries candidates = sorted(sharding, records);
        Entries arriving = secondEntries(false);
        Entries departing = secondEntries(true);
        boolean usesLetters = arriving.size() + departing.size() >= leastLetterEntries * (grouping.groups() - 1L);
        Wire.Writer out = new Wire.Writer(1 << 10)
                .field(Wire.VERSION, 1)
                .field((records.size() > 0 ? NEEDS_RECORDS : 0) | (usesLetters ? NEEDS_LETTERS : 0), 1)
                .field(fingerprint(splits.stream().map(Split::changes).toList()), Long.BYTES)
                .varint(records.size()
                        + splits.stream()
                                .mapToInt(split -> split.changes.size())
                                .sum())
                .varint(splits.size());
        Entries none = new Entries();
        long[] arrivingHubs = foreignKeys(arriving);
        long[] departingHubs = foreignKeys(departing);
        Map<Integer, Changes> latest = new HashMap<>();
        long duty = 0;
        for (Split split : splits) {
            Changes changes = split.changes;
            boolean departs = changes.half().departures();
            ValueList values = ValueList.of(split.values, 0, split.first.size());
            Changes previous = latest.put(changes.shard(), changes);
            boolean hasChecksum = previous == null || previous.checksumAfter() != changes.checksumBefore();
            out.varint(changes.shard())
                    .field(
                            changes.cause().ordinal()
                                    | (departs ? DEPARTURES : 0)
                                    | (changes.duty() != duty ? HAS_DUTY : 0)
                                    | (hasChecksum ? HAS_CHECKSUM : 0)
                                    | (values.isEmpty() ? 0 : HAS_VALUES),
                            1)
                    .field(changes.duty(), changes.duty() != duty ? Long.BYTES : 0)
                    .field(changes.checksumBefore(), hasChecksum ? Long.BYTES : 0);
            duty = changes.duty();
            Selection.write(out, departs ? none : candidates, split.first);
            values.writeTo(out);
            if (!changes.isMove()) {
                Selection.write(
                        out,
                        split.first,
                        kept(split.first, departs ? departing : arriving, departs ? departingHubs : arrivingHubs));
            }
        }
        for (Split split : splits) {
            if (!split.changes.isMove()) {
                Entries letters = split.changes.half().departures() ? departing : arriving;
                Selection.write(out, usesLetters ? letters : none, split.second);
            }
        }
        return out.seal();
    }

    /** It covers every entry, age and date. */
    static long fingerprint(List<Changes> changes) {
        long fingerprint = 0;
        for (Changes some : changes) {
            fingerprint = 31 * fingerprint + some.checksumAfter() + some.hashOfValues();
        }
        return fingerprint;
    }

    static Entries sorted(Sharding sharding, Edges records) {
        Entries entries = new Entries(records.size());
        for (int i = 0; i < records.size(); i++) {
            entries.addIf(1, sharding.key(records.first(i)), records.second(i));
        }
        entries.sort();
        return entries;
    }

    /** 1 if the entry is at its edge's smaller end, or else 0. */
    static int oneIfFirst(Sharding sharding, long key, long neighbour) {
        return (int) (sharding.number(key) - neighbour >>> 63);
    }

    private Split split(Changes changes) {
        Entries all = changes.edited();
        long[] values = changes.valuesOrAges();
        if (changes.isMove()) {
            return new Split(changes, all, values, new Entries());
        }
        int firsts = 0;
        for (int i = 0; i < all.size(); i++) {
            firsts += oneIfFirst(sharding, all.key(i), all.neighbour(i));
        }
        Entries first = new Entries(firsts + 1);
        Entries second = new Entries(all.size() - firsts + 1);
        for (int i = 0; i < all.size(); i++) {
            int isFirst = oneIfFirst(sharding, all.key(i), all.neighbour(i));
            values[first.size()] = values[i];
            first.addIf(isFirst, all.key(i), all.neighbour(i));
            second.addIf(1 - isFirst, all.key(i), all.neighbour(i));
        }
        return new Split(changes, first, values, second);
    }

    /** Those of a half-epoch, sorted. They are what the letters to this group will hold. */
    private Entries secondEntries(boolean departures) {
        List<Entries> lists = splits.stream()
                .filter(split -> split.changes.half().departures() == departures)
                .map(Split::second)
                .toList();
        Entries all = new Entries(lists.stream().mapToInt(Entries::size).sum());
        lists.forEach(some -> all.addAll(some, 0, some.size()));
        if (!all.isWellFormed()) {
            all.sort();
        }
        return all;
    }

    /** Ascending. A group has entries under another's key only if that is a hub's. */
    private long[] foreignKeys(Entries entries) {
        LongList keys = new LongList();
        for (int i = 0; i < entries.size(); i++) {
            if (grouping.groupOfKey(entries.key(i)) != index && (i == 0 || entries.key(i) != entries.key(i - 1))) {
                keys.add(entries.key(i));
            }
        }
        return keys.toArray();
    }

    /** It goes by where the entries are, and not by the list of hubs, which may change between the passes of an epoch. */
    private Entries kept(Entries first, Entries second, long[] hubKeys) {
        Entries kept = new Entries();
        for (int i = 0; i < first.size(); i++) {
            long key = first.key(i);
            long neighbour = first.neighbour(i);
            boolean hasHub = grouping.groupOfKey(key) != index
                    || hubKeys.length > 0 && Arrays.binarySearch(hubKeys, sharding.key(neighbour)) >= 0;
            if (hasHub && second.contains(sharding.key(neighbour), sharding.number(key))) {
                kept.add(key, neighbour);
            }
        }
        return kept;
    }
}
