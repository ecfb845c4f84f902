package dev.tercet.backup;

import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A backup, read once into scratch files, with its edges dealt out to the shards of a new cluster. */
final class BackedUpGraph implements FirstGraph, AutoCloseable {
    /**
     * A row of this many times a hub's limit is sliced here, since a node would hold all of it on its heap to do that. A
     * shorter one may be below the limit in every duty, and is left to the nodes.
     */
    private static final int SLICED_FROM_HUB_ROWS = 4;

    private final Manifest manifest;
    private final EdgeCode code;
    private final Path scratch;
    private final Spool counts;
    private final @Nullable Spool[] byShard;

    /**
     * Verifies all of the backup, so that a damaged one is refused before any data folder has been written to.
     *
     * @param scratch a folder with room for about 30 bytes an edge
     */
    BackedUpGraph(Backup backup, Grouping grouping, List<Integer> shards, Path scratch, Progress progress) {
        this.manifest = backup.manifest();
        this.code = manifest.edgeCode();
        this.scratch = scratch;
        this.counts = new Spool(scratch);
        this.byShard = new Spool[grouping.sharding().shards()];
        Set<Long> hubs = new HashSet<>();
        try {
            shards.forEach(shard -> byShard[shard] = new Spool(scratch));
            backup.read(
                    progress,
                    (first, second) -> {
                        long smaller = code.smaller(first);
                        long larger = code.larger(first, second);
                        long lastSeen = code.lastSeen(second);
                        deal(
                                grouping,
                                smaller,
                                grouping.groupOf(hubs.contains(smaller) ? larger : smaller),
                                larger,
                                lastSeen,
                                code.date(second));
                        deal(
                                grouping,
                                larger,
                                grouping.groupOf(hubs.contains(larger) ? smaller : larger),
                                smaller,
                                lastSeen,
                                Dates.NONE);
                    },
                    (key, count) -> {
                        counts.add(key, count);
                        if (key % 2 == 0 && count > (long) SLICED_FROM_HUB_ROWS * grouping.hubRow()) {
                            hubs.add(key / 2);
                        }
                    },
                    true);
            for (int group = 0; group < grouping.groups(); group++) {
                for (long hub : hubs) {
                    deal(grouping, Excerpt.HUBS, group, hub, manifest.watermark(), Dates.NONE);
                }
            }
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
            sorter.sorted()
                    .forEach((first, second) -> sink.add(
                            code.smaller(first), code.larger(first, second), code.lastSeen(second), code.date(second)));
        }
    }

    @Override
    public void close() {
        counts.close();
        Arrays.stream(byShard).filter(Objects::nonNull).forEach(Spool::close);
    }

    private void deal(Grouping grouping, long subscriber, int group, long neighbour, long lastSeen, int date) {
        Spool spool = byShard[grouping.shardOf(subscriber, group)];
        if (spool != null) {
            synchronized (spool) {
                code.add(grouping.sharding().key(subscriber), neighbour, lastSeen, date, spool);
            }
        }
    }
}
