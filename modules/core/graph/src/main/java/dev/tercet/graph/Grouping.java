package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which group runs each of a site's shards. All groups must use the same one for a half-epoch.
 *
 * @param groupOfShard from 0 to one less than the number of groups
 * @param longRow a row of greater weight is not shipped unasked. It decides which shard credits a triangle, so all
 *     replicas must agree on it.
 */
public record Grouping(Sharding sharding, int groups, int[] groupOfShard, int longRow) {
    /** About one page. Up to here, shipping a row costs less than reading it again in a later round. */
    public static final int USUAL_LONG_ROW = 1024;

    public Grouping {
        groupOfShard = groupOfShard.clone();
        if (groupOfShard.length != sharding.shards()
                || !Arrays.stream(groupOfShard).allMatch(group -> group >= 0 && group < groups)) {
            throw new IllegalArgumentException("each shard needs one of the " + groups + " groups");
        }
    }

    /** Gives each part an equal, contiguous range of the shards. */
    public static Grouping ofParts(Sharding sharding, int parts) {
        if (parts < 1 || sharding.shards() % parts != 0) {
            throw new IllegalArgumentException(parts + " parts cannot share " + sharding.shards() + " shards equally");
        }
        int[] groupOfShard = new int[sharding.shards()];
        Arrays.setAll(groupOfShard, shard -> shard / (sharding.shards() / parts));
        return new Grouping(sharding, parts, groupOfShard, USUAL_LONG_ROW);
    }

    /** Splits records among the groups that deduplicate them: those of their smaller numbers, unless these are hubs. */
    public List<Edges> deal(Edges records) {
        List<Edges> dealt = Stream.generate(() -> new Edges(records.size() / groups))
                .limit(groups)
                .toList();
        for (int i = 0; i < records.size(); i++) {
            long end = sharding.isHub(records.first(i)) ? records.second(i) : records.first(i);
            dealt.get(groupOf(end)).add(records.first(i), records.second(i));
        }
        return dealt;
    }

    /** The group that has the subscriber's row. */
    public int groupOf(long number) {
        return groupOfShard[sharding.shardOfNumber(number)];
    }
}
