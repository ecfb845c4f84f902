package dev.tercet.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** All the {@link Strand}s of a pass. They take each step side by side. */
final class Strands {
    private final ShardGroup group;
    private final List<Strand> all = new ArrayList<>();
    /** For every shard of every group, the strand that has this group's entries under that shard's keys. */
    private final Strand[] byShard;

    Strands(ShardGroup group) {
        this.group = group;
        byShard = new Strand[group.sharding.shards()];
    }

    void begin(HalfEpoch half, Hubs hubs, Valuation valuation, Pass.Route route, int roundBytes, int count) {
        for (int strand = 0; strand < count; strand++) {
            all.add(new Strand(group, half, hubs, valuation, route, roundBytes, count));
        }
        for (int shard = 0; shard < byShard.length; shard++) {
            byShard[shard] = all.get(group.grouping.strandOf(shard, count));
        }
    }

    List<Strand> all() {
        return all;
    }

    <T> List<T> map(Function<Strand, T> property) {
        return all.stream().map(property).toList();
    }

    /** The one with the key's row, or with this group's slice of it. */
    Strand of(long key) {
        return byShard[group.sharding.shardOfKey(key)];
    }

    /** The pass may wait long for the next round, and should not hold this one's messages meanwhile. */
    void dropInboxes() {
        all.forEach(strand -> strand.inbox = new Inbox());
    }

    void run(Consumer<Strand> step) {
        group.inStrands(all.size(), strand -> step.accept(all.get(strand)));
    }
}
