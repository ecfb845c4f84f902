package dev.tercet.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/** Turns sorted entries into records of the change log, each of which continues the last one of its shard. */
final class ChangeList {
    private final ShardGroup group;
    private final HalfEpoch half;
    private final List<Changes> log = new ArrayList<>();
    private final IdentityHashMap<Shard, Changes> latest = new IdentityHashMap<>();

    ChangeList(ShardGroup group, HalfEpoch half) {
        this.group = group;
        this.half = half;
    }

    /** For entries that keep books, and so have no values. */
    ChangeList add(Changes.Cause cause, Entries entries) {
        return add(cause, entries, new long[entries.size()]);
    }

    /** @param values with which the entries come or go */
    ChangeList add(Changes.Cause cause, Entries entries, long[] values) {
        return add(cause, entries, values, new byte[0]);
    }

    /** Leaves out the entries that are absent, and those whose age stays the same. */
    ChangeList addAges(Entries entries, long[] states, byte[] after) {
        Entries changed = new Entries(entries.size());
        byte[] ages = new byte[2 * entries.size()];
        for (int i = 0; i < entries.size(); i++) {
            byte before = (byte) Value.age(states[i]);
            ages[2 * changed.size()] = before;
            ages[2 * changed.size() + 1] = after[i];
            changed.addIf(
                    Value.isPresent(states[i]) && before != after[i] ? 1 : 0, entries.key(i), entries.neighbour(i));
        }
        return add(Changes.Cause.AGES, changed, new long[0], ages);
    }

    /** Begins with the lists of some strands, in the order that one list would have: first ages, and then edges. */
    ChangeList join(List<ChangeList> strands) {
        for (ChangeList strand : strands) {
            log.addAll(strand.log);
            latest.putAll(strand.latest);
        }
        log.sort(Comparator.comparing((Changes changes) -> !changes.isOfAges())
                .thenComparingLong(changes -> changes.edited().key(0)));
        return this;
    }

    List<Changes> toList() {
        return log;
    }

    /** Adds a record for each range of keys that has entries. A shard may get several, since it has slices too. */
    private ChangeList add(Changes.Cause cause, Entries entries, long[] values, byte[] ages) {
        int width = cause == Changes.Cause.AGES ? 2 : 0;
        for (int from = 0, to; from < entries.size(); from = to) {
            long key = entries.key(from);
            to = entries.rowStart(from, group.sharding.firstKey(group.sharding.shardOfKey(key) + 1));
            Shard shard = group.shardOf(key);
            Changes previous = latest.get(shard);
            long checksum = previous == null ? shard.digest().checksum() : previous.checksumAfter();
            FileIdentity identity = shard.file().identity();
            log.add(new Changes(
                    identity.shard(),
                    half,
                    cause,
                    identity.duty(),
                    checksum,
                    entries.copy(from, to),
                    width == 0 ? ValueList.of(values, from, to) : ValueList.EMPTY,
                    Arrays.copyOfRange(ages, width * from, width * to)));
            latest.put(shard, log.getLast());
        }
        return this;
    }
}
