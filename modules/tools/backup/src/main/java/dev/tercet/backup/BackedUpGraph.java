package dev.tercet.backup;

import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import dev.tercet.model.Homes;
import dev.tercet.tally.FirstDays;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A backup, read once into scratch files, with its edges dealt out to the shards of a new cluster. */
final class BackedUpGraph implements FirstGraph, AutoCloseable {
    /**
     * A row of this many times a hub's limit is sliced here, since a node would hold all of it on its heap to do that. A
     * shorter one may be below the limit in every duty, and is left to the nodes.
     */
    private static final int SLICED_FROM_HUB_ROWS = 4;

    private final Backup backup;
    private final Manifest manifest;
    private final EdgeCode code;
    private final Grouping grouping;
    private final Homes homes;
    private final Path scratch;

    /** For each group, a bit for each class that these nodes keep of it. */
    private final long[] classes;

    /** For each part of the backup, the subscribers whose tallies these nodes keep. */
    private final List<Spool> counts = new ArrayList<>();

    /** The same subscribers' closings, by the day since 1970. */
    private final Map<Long, Spool> days = new ConcurrentHashMap<>();

    /** From each part that has days. */
    private final Queue<Long> daysBegin = new ConcurrentLinkedQueue<>();

    private final @Nullable Spool[] byShard;

    /** Ascending. */
    private long[] hubs = {};

    /**
     * Every part is verified, here or by the machine that has dealt it, so that a damaged backup is refused before any data
     * folder has been written to.
     *
     * @param scratch a folder with room for about 30 bytes an edge
     */
    BackedUpGraph(Backup backup, Founder founder, @Nullable Exchange exchange, Path scratch, Progress progress) {
        this.backup = backup;
        this.scratch = scratch;
        manifest = backup.manifest();
        code = manifest.edgeCode();
        grouping = founder.grouping();
        homes = founder.homes();
        classes = IntStream.range(0, grouping.groups())
                .mapToLong(group -> founder.classesOf(group * grouping.shardsPerGroup()))
                .toArray();
        byShard = new Spool[grouping.sharding().shards()];
        try {
            founder.shards().forEach(shard -> byShard[shard] = new Spool(scratch));
            progress.begin("reading the backup", backup.tableBytes());
            readCounts(founder, progress);
            // Those that have been dealt come first, which gives the other machines time.
            IntStream.range(0, backup.parts())
                    .parallel()
                    .filter(part -> !readsPiles(exchange, part, progress))
                    .boxed()
                    .toList()
                    .parallelStream()
                    .filter(part -> !readsPiles(exchange, part, progress))
                    .forEach(part -> backup.readEdges(part, progress, keeping(classes)));
            backup.readAlerts(_ -> {});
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
        for (Spool part : counts) {
            for (Pairs pairs = part.runs().getFirst(); pairs.next(); ) {
                long contacts = pairs.second;
                pairs.next();
                sink.add(pairs.first / 2, pairs.second, contacts);
            }
        }
    }

    /** A worker that began before the cluster kept days has left them out of its parts. There are none then. */
    @Override
    public Optional<Days> days() {
        Map<Long, Consumer<FirstDays.Sink>> closings = new TreeMap<>();
        days.forEach((day, spool) ->
                closings.put(day, sink -> spool.runs().getFirst().forEach(sink::add)));
        return daysBegin.size() < backup.parts()
                ? Optional.empty()
                : Optional.of(new Days(Collections.max(daysBegin), closings));
    }

    @Override
    public void entries(Sharding sharding, int shard, EntrySink sink) {
        try (Sorter sorter = new Sorter(scratch)) {
            try (Spool dealt = Objects.requireNonNull(byShard[shard], "the shard was not asked for")) {
                dealt.runs().getFirst().forEach(sorter);
            }
            Timetable.Periods latest = code.latest();
            sorter.sorted().forEach((first, second) -> {
                long key = code.smaller(first);
                long neighbour = code.larger(first, second);
                // Only the entry at the smaller end keeps its age.
                long lastSeen = latest.endOf(sharding.number(key), neighbour, code.lastSeen(second));
                sink.add(key, neighbour, Math.min(lastSeen, manifest.watermark()), code.date(second));
            });
        }
    }

    @Override
    public void close() {
        counts.forEach(Spool::close);
        days.values().forEach(Spool::close);
        Arrays.stream(byShard).filter(Objects::nonNull).forEach(Spool::close);
    }

    private void readCounts(Founder founder, Progress progress) {
        Set<Long> found = ConcurrentHashMap.newKeySet();
        IntStream.range(0, backup.parts()).forEach(_ -> counts.add(new Spool(scratch)));
        LongPredicate isKept = founder.subscribers();
        backup.readCounts(progress, part -> (key, count) -> {
            if (DayPairs.isOne(key)) {
                keepDay(key, count, isKept);
                return;
            }
            if (isKept.test(key / 2)) {
                counts.get(part).add(key, count);
            }
            if (key % 2 == 0 && count > (long) SLICED_FROM_HUB_ROWS * grouping.hubRow()) {
                found.add(key / 2);
            }
        });
        counts.forEach(Spool::endRun);
        days.values().forEach(Spool::endRun);
        hubs = found.stream().mapToLong(hub -> hub).sorted().toArray();
        IntStream.range(0, classes.length).filter(group -> classes[group] != 0).forEach(group -> {
            for (long hub : hubs) {
                keep(Excerpt.HUBS, group, hub, manifest.watermark(), Dates.NONE);
            }
        });
    }

    private void keepDay(long key, long value, LongPredicate isKept) {
        if (key == DayPairs.BEGIN) {
            daysBegin.add(value);
        } else if (isKept.test(DayPairs.number(key))) {
            Spool spool = days.computeIfAbsent(DayPairs.day(key, manifest.watermark()), _ -> new Spool(scratch));
            synchronized (spool) {
                spool.add(DayPairs.number(key), value);
            }
        }
    }

    /** Takes edges, and keeps their entries in those groups that want their class. */
    private PairSink keeping(long[] wanted) {
        return (first, second) -> {
            long smaller = code.smaller(first);
            long larger = code.larger(first, second);
            int ofSmaller = grouping.groupOf(smaller);
            int ofLarger = grouping.groupOf(larger);
            long either = wanted[ofSmaller] | wanted[ofLarger];
            long edgeClass = either == 0 ? 0 : either & 1L << homes.edgeClass(smaller, larger);
            if (edgeClass != 0) {
                int upward = Arrays.binarySearch(hubs, smaller) < 0 ? ofSmaller : ofLarger;
                int downward = Arrays.binarySearch(hubs, larger) < 0 ? ofLarger : ofSmaller;
                if ((wanted[upward] & edgeClass) != 0) {
                    keep(smaller, upward, larger, code.lastSeen(second), code.date(second));
                }
                if ((wanted[downward] & edgeClass) != 0) {
                    keep(larger, downward, smaller, code.lastSeen(second), Dates.NONE);
                }
            }
        };
    }

    /** Returns false, and reads nothing, if the part has not been dealt. */
    private boolean readsPiles(@Nullable Exchange exchange, int part, Progress progress) {
        if (exchange == null) {
            return false;
        }
        Optional<List<Exchange.Pile>> piles = exchange.pilesOf(part);
        for (Exchange.Pile pile : piles.orElse(List.of())) {
            long[] wanted = new long[classes.length];
            wanted[pile.group()] = classes[pile.group()] & 1L << pile.edgeClass();
            if (wanted[pile.group()] != 0) {
                exchange.read(pile, keeping(wanted));
            }
        }
        piles.ifPresent(_ -> progress.advance(backup.tableBytes() / backup.parts()));
        return piles.isPresent();
    }

    private void keep(long subscriber, int group, long neighbour, long lastSeen, int date) {
        Spool spool = Objects.requireNonNull(byShard[grouping.shardOf(subscriber, group)]);
        synchronized (spool) {
            code.add(grouping.sharding().key(subscriber), neighbour, lastSeen, date, spool);
        }
    }
}
