package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The checksums that a storing replica's shards would have if they were loaded. Each record of the log names the checksum
 * before it, so adding the records up shows that the files and the log fit together, without applying anything.
 *
 * @param byShard a shard whose file is ahead of the others stands at a later epoch until they reach it
 */
record RunningSums(Map<Integer, Sum> byShard) {
    /** Of a shard's entries at the end of the epoch. */
    record Sum(long epoch, long checksum) {}

    static RunningSums ofFiles(Collection<StoredFile> files) {
        Map<Integer, Sum> sums = new TreeMap<>();
        files.forEach(file ->
                sums.put(file.shard, new Sum(file.epoch, file.content().digest().checksum())));
        return new RunningSums(sums);
    }

    /** Each shard begins where a waking would, at its saved layer if it has one. */
    static RunningSums ofDisk(ShardFolder files, LayerFolder layers) {
        Map<Integer, Sum> sums = new TreeMap<>(ofFiles(files.all()).byShard);
        sums.replaceAll((shard, ofFile) -> layers.saved(shard)
                .map(layer -> new Sum(layer.epoch(), layer.span().after().checksum()))
                .orElse(ofFile));
        return new RunningSums(sums);
    }

    /** Needs the lock of the shards. */
    static RunningSums ofShards(Collection<LoadedShard> shards) {
        Map<Integer, Sum> sums = new TreeMap<>();
        shards.forEach(loaded -> sums.put(
                loaded.number, new Sum(loaded.epoch, loaded.shard.digest().checksum())));
        return new RunningSums(sums);
    }

    long through() {
        return byShard.values().stream().mapToLong(Sum::epoch).min().orElseThrow();
    }

    /** Of all entries. */
    long checksum() {
        return byShard.values().stream().mapToLong(Sum::checksum).sum();
    }

    /**
     * The sums after one more epoch. It decodes the epoch, so it should run offloaded.
     *
     * @throws Mismatch if a shard does not stand just before its changes
     */
    RunningSums plus(Chunk.Item item) {
        Map<Integer, Sum> sums = new TreeMap<>(byShard);
        List<Integer> behind = byShard.entrySet().stream()
                .filter(entry -> entry.getValue().epoch < item.epoch())
                .map(Map.Entry::getKey)
                .toList();
        ChangeCodec.forEach(item.payload(), behind, changes -> {
            Sum before =
                    Objects.requireNonNull(sums.put(changes.shard(), new Sum(item.epoch(), changes.checksumAfter())));
            if (before.checksum != changes.checksumBefore()) {
                throw new Mismatch(
                        changes.shard(),
                        new TercetException(
                                ErrorCode.CORRUPT,
                                "the changes of epoch " + item.epoch() + " do not continue shard " + changes.shard()));
            }
        });
        return new RunningSums(sums).unchangedThrough(item.epoch());
    }

    RunningSums unchangedThrough(long epoch) {
        Map<Integer, Sum> sums = new TreeMap<>(byShard);
        sums.replaceAll((_, sum) -> new Sum(Math.max(sum.epoch, epoch), sum.checksum));
        return new RunningSums(sums);
    }
}
