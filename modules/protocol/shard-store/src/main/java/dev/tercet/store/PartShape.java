package dev.tercet.store;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What all replicas of a part's graph have in common.
 *
 * @param origin the graph is empty at this epoch
 * @param firstEpoch the lanes start after it
 */
record PartShape(Part part, Grouping grouping, long origin, long firstEpoch, long epochMs) {
    static PartShape of(ClusterRecord record, Part part, StoreTuning tuning) {
        int parts = record.layout().parts();
        Sharding sharding =
                new Sharding(record.seed(), parts * record.settings().shardsPerPart());
        return new PartShape(
                part,
                new Grouping(sharding, parts, tuning.longRow, tuning.hubRow, tuning.roundBytes),
                record.origin(),
                record.firstEpoch(),
                record.settings().epochMs());
    }

    Sharding sharding() {
        return grouping.sharding();
    }

    /** The numbers of its shards, which are consecutive. */
    List<Integer> shards() {
        int count = sharding().shards() / grouping.groups();
        return IntStream.range(part.index() * count, (part.index() + 1) * count)
                .boxed()
                .toList();
    }

    FileIdentity identity(int shard, long epoch) {
        return new FileIdentity(sharding(), shard, part.duty(), epoch);
    }

    int dateAt(long epoch) {
        return Dates.of(epoch * epochMs);
    }

    /** Different for each part of each cluster. */
    long hash() {
        return Numbers.hash(
                (long) part.duty() << Integer.SIZE | part.index(), sharding().seed());
    }
}
