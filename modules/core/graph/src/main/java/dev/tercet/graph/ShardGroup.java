package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one thread takes through an epoch together. They share a cache, so their reads form batches. A node
 * runs a group for each core that it gives to the graph. A group owns nothing, and is cheap to make anew after a move.
 */
public final class ShardGroup {
    final Grouping grouping;
    final int index;
    final Duty duty;

    /** By shard number. */
    private final @Nullable Shard[] shards;

    /** By shard number, and then by hub. Kept because finding a spare key takes several hashes. */
    private final long[][] sliceKeys;

    /** Sizes the next table of credits, which saves growing it step by step. */
    int lastCredited;

    public ShardGroup(Grouping grouping, int index, Duty duty, List<Shard> members) {
        this.grouping = grouping;
        this.index = index;
        this.duty = duty;
        shards = new Shard[grouping.sharding().shards()];
        sliceKeys = new long[shards.length][0];
        for (Shard shard : members) {
            FileIdentity identity = shard.file().identity();
            if (!identity.sharding().equals(grouping.sharding()) || (duty.classes() & ~identity.classes()) != 0) {
                throw new IllegalArgumentException("shard " + identity.shard() + " does not hold what the duty needs");
            }
            shards[identity.shard()] = shard;
            sliceKeys[identity.shard()] = Arrays.stream(identity.sharding().hubs())
                    .map(hub -> identity.sharding().sliceKey(hub, identity.shard()))
                    .toArray();
        }
        for (int shard = 0; shard < shards.length; shard++) {
            if ((shards[shard] != null) != (grouping.groupOfShard()[shard] == index)) {
                throw new IllegalArgumentException("group " + index + " lacks, or must not have, shard " + shard);
            }
        }
    }

    /** Starts a half-epoch. The shards must stand just before it, and stay so until the pass has finished. */
    public Pass begin(HalfEpoch half) {
        return new Pass(this, half);
    }

    boolean has(int shard) {
        return shards[shard] != null;
    }

    long sliceKey(long hub, int shard) {
        return sliceKeys[shard][grouping.sharding().hubIndex(hub)];
    }

    Shard shardOf(long key) {
        Shard shard = shards[grouping.sharding().shardOfKey(key)];
        if (shard == null) {
            throw new IllegalArgumentException("a subscriber was sent to group " + index + ", which does not have it");
        }
        return shard;
    }
}
