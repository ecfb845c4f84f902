package dev.tercet.graph;

import dev.tercet.model.Workers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;

/**
 * The shards that go through an epoch together. A group owns nothing but a cache of {@link DueLists}, and is cheap to make anew.
 */
public final class ShardGroup {
    final Grouping grouping;
    final Sharding sharding;
    final int index;
    final Duty duty;
    final DueLists dueLists = new DueLists(this);
    private final Workers workers;

    /** For every shard of every group, the member that has this group's entries under that shard's keys. */
    private final Shard[] members;

    public ShardGroup(Grouping grouping, int index, Duty duty, List<Shard> shards) {
        this(grouping, index, duty, shards, Workers.ONE);
    }

    /** @param shards with several workers, those that share a cache must be a range of {@link Grouping#strandOf} */
    public ShardGroup(Grouping grouping, int index, Duty duty, List<Shard> shards, Workers workers) {
        this.workers = workers;
        this.grouping = grouping;
        sharding = grouping.sharding();
        this.index = index;
        this.duty = duty;
        List<Shard> sorted = shards.stream()
                .sorted(Comparator.comparingInt(shard -> shard.file().identity().shard()))
                .toList();
        if (sorted.size() != grouping.shardsPerGroup()) {
            throw new IllegalArgumentException("group " + index + " needs " + grouping.shardsPerGroup() + " shards");
        }
        for (int i = 0; i < sorted.size(); i++) {
            FileIdentity identity = sorted.get(i).file().identity();
            if (identity.shard() != index * sorted.size() + i
                    || !identity.sharding().equals(sharding)) {
                throw new IllegalArgumentException(
                        "shard " + identity.shard() + " is not what group " + index + " needs");
            }
        }
        members = new Shard[sharding.shards()];
        for (int shard = 0; shard < members.length; shard++) {
            members[shard] = sorted.get(shard % sorted.size());
        }
    }

    /** Starts a half-epoch. The shards must stand just before it, and stay so until the pass has finished. */
    public Pass begin(HalfEpoch half, Valuation valuation) {
        return new Pass(this, half, valuation);
    }

    /** The same for edges that get neither ages nor dates. */
    public Pass begin(HalfEpoch half) {
        return begin(half, Valuation.NONE);
    }

    long sumOverShards(ToLongFunction<Shard> figure) {
        return Arrays.stream(members, 0, grouping.shardsPerGroup())
                .mapToLong(figure)
                .sum();
    }

    /** The shard with the key's row, or with this group's slice of it. */
    Shard shardOf(long key) {
        return members[sharding.shardOfKey(key)];
    }

    /** Where the next few of some sorted entries end, as far as their shards share a cache. */
    int endInCache(Entries entries, int from, int most) {
        int end = from;
        while (end < Math.min(entries.size(), from + most)
                && shardOf(entries.key(end)).cache()
                        == shardOf(entries.key(from)).cache()) {
            end++;
        }
        return end;
    }

    /** The row of a subscriber or of a number that keeps books, as far as this group has it. */
    long[] row(long number) {
        return shardOf(sharding.key(number)).neighbours(number);
    }

    /** Runs a job for each of so many strands, side by side. Those that share a cache take turns. */
    void inStrands(int strands, IntConsumer job) {
        workers.forEach(strands, strand -> {
            synchronized (members[Math.ceilDiv(strand * grouping.shardsPerGroup(), strands)].cache()) {
                job.accept(strand);
            }
        });
    }

    boolean owns(long key) {
        return grouping.groupOfKey(key) == index;
    }
}
