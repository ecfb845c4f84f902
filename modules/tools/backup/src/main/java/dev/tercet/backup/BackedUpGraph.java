package dev.tercet.backup;

import dev.tercet.graph.Sharding;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A backup, read once into scratch files, with its edges dealt out to the shards of a new cluster. */
final class BackedUpGraph implements FirstGraph, AutoCloseable {
    private final Manifest manifest;
    private final AgeCode ages;
    private final Path scratch;
    private final Spool counts;
    private final @Nullable Spool[] byShard;

    /**
     * Verifies all of the backup, so that a damaged one is refused before any data folder has been written to.
     *
     * @param scratch a folder with room for about 25 bytes an edge
     */
    BackedUpGraph(Backup backup, Sharding sharding, List<Integer> shards, Path scratch, Progress progress) {
        this.manifest = backup.manifest();
        this.ages = manifest.ageCode();
        this.scratch = scratch;
        this.counts = new Spool(scratch);
        this.byShard = new Spool[sharding.shards()];
        try {
            shards.forEach(shard -> byShard[shard] = new Spool(scratch));
            backup.read(
                    progress,
                    (smaller, packed) -> {
                        deal(sharding, smaller, packed);
                        deal(sharding, ages.number(packed), ages.pack(smaller, ages.lastSeen(packed)));
                    },
                    counts);
            counts.endRun();
            Arrays.stream(byShard).filter(Objects::nonNull).forEach(Spool::endRun);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public long triangles() {
        return manifest.triangles();
    }

    @Override
    public long edges() {
        return manifest.edges();
    }

    @Override
    public void subscribers(SubscriberSink sink) {
        Pairs pairs = counts.runs().getFirst();
        while (pairs.next()) {
            long contacts = pairs.second;
            pairs.next();
            sink.add(pairs.first / 2, pairs.second, contacts);
        }
    }

    @Override
    public void entries(Sharding sharding, int shard, EntrySink sink) {
        try (Sorter sorter = new Sorter(scratch)) {
            try (Spool dealt = Objects.requireNonNull(byShard[shard], "the shard was not asked for")) {
                dealt.runs().getFirst().forEach(sorter);
            }
            sorter.sorted().forEach((key, packed) -> sink.add(key, ages.number(packed), ages.lastSeen(packed)));
        }
    }

    @Override
    public void close() {
        counts.close();
        Arrays.stream(byShard).filter(Objects::nonNull).forEach(Spool::close);
    }

    private void deal(Sharding sharding, long subscriber, long neighbour) {
        long key = sharding.key(subscriber);
        Spool spool = byShard[sharding.shardOfKey(key)];
        if (spool != null) {
            spool.add(key, neighbour);
        }
    }
}
