package dev.tercet.experiments.core;

import dev.tercet.graph.Changes;
import dev.tercet.graph.Duty;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * {@code CoreRate FILE THREADS}: each thread is one part of a duty that counts every triple, and keeps its share of the
 * subscribers' totals. Messages are bytes, as between nodes. The graph stays in deltas: nothing is logged or rewritten.
 * With {@code -DknownMb=N}, {@link KnownEdges} of that size in all come before the parts.
 */
public final class CoreRate {
    public static final long SEED = 1;
    public static final Homes HOMES = new Homes(Topology.halvard(), SEED);
    /** Site 0 counts everything. */
    public static final Plan PLAN = new Plan(
            Collections.nCopies(Regions.triples(HOMES.regions()), 0),
            Collections.nCopies(HOMES.regions(), 0),
            Collections.nCopies(HOMES.regions(), 0),
            List.of());

    private static final int SHARDS_PER_PART = 16;
    // A cache of 128 MB took the warm workload from 54 to 42 CPU-seconds (journal/shard-files.md). It is off because it
    // doubled the memory and Tercet has no such cache, so turn it on only to repeat that comparison.
    private static final long KNOWN_BYTES = Long.getLong("knownMb", 0) << 20;

    private final Recording recording;
    private final Grouping grouping;
    private final Shuffle<Edges> records;
    private final Shuffle<Message> messages;
    /** Pairs of subscriber and triangles. */
    private final Shuffle<long[]> credits;

    private final AtomicLongArray trianglesByEpoch;

    private CoreRate(Recording recording, int threads) {
        this.recording = recording;
        grouping = Grouping.ofParts(new Sharding(SEED, threads * SHARDS_PER_PART), threads);
        records = new Shuffle<>(threads);
        messages = new Shuffle<>(threads);
        credits = new Shuffle<>(threads);
        trianglesByEpoch = new AtomicLongArray(recording.epochs());
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        new CoreRate(new Recording(args[0]), Integer.parseInt(args[1])).run();
    }

    static List<Shard> emptyShards(Grouping grouping, int index) {
        return new HeapFiles().emptyShards(grouping, index, 4 * PageReader.PAGE_BYTES);
    }

    private void run() throws IOException, InterruptedException {
        List<Part> parts =
                IntStream.range(0, grouping.groups()).mapToObj(Part::new).toList();
        Result result = new Result();
        for (Thread thread : parts.stream().map(Thread.ofPlatform()::start).toList()) {
            thread.join();
        }
        long triangles = 0;
        for (int epoch = 0; epoch < trianglesByEpoch.length(); epoch++) {
            result.epoch(triangles += trianglesByEpoch.get(epoch));
        }
        result.print(
                "tercet",
                recording.records(),
                parts.stream().mapToLong(part -> part.totals.fingerprint()).sum(),
                parts.stream()
                        .flatMap(part -> part.shards.stream())
                        .mapToLong(Shard::deltaBytes)
                        .sum());
        var cpu = parts.stream().mapToLong(part -> part.cpuNanos).summaryStatistics();
        System.err.printf(
                Locale.ROOT, "       busiest part: %.2f times the mean CPU%n", cpu.getMax() / cpu.getAverage());
    }

    private final class Part implements Runnable {
        private final int index;
        private final List<Shard> shards;
        private final ShardGroup group;
        private final Longs totals = new Longs();
        private final KnownEdges known = new KnownEdges(KNOWN_BYTES / grouping.groups());
        private long cpuNanos;

        Part(int index) {
            this.index = index;
            Duty duty = new Duty(HOMES, PLAN, 0);
            shards = emptyShards(grouping, index);
            group = new ShardGroup(grouping, index, duty, shards);
        }

        /** Reading runs an epoch ahead and totalling an epoch behind, so that neither waits for other parts. */
        @Override
        public void run() {
            deal(0);
            for (int epoch = 0; epoch < recording.epochs(); epoch++) {
                Edges share = new Edges(Recording.EPOCH_RECORDS / grouping.groups() * 9 / 8);
                records.receive(index).forEach(share::addAll);
                Pass pass = group.begin(HalfEpoch.arrivalsOf(epoch + 1));
                messages.send(index, pass.deduplicate(KNOWN_BYTES == 0 ? share : known.sift(share)));
                deal(epoch + 1);
                if (epoch > 0) {
                    total();
                }
                for (List<Message> sent; !(sent = pass.exchange(messages.receive(index))).isEmpty(); ) {
                    messages.send(index, sent);
                }
                Pass.Outcome outcome = pass.finish();
                for (Changes changes : outcome.changes()) {
                    shards.get(changes.shard() % SHARDS_PER_PART).apply(changes);
                }
                trianglesByEpoch.addAndGet(epoch, outcome.credits().triangles());
                credits.send(index, split(outcome.credits()));
            }
            total();
            cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        private void deal(int epoch) {
            if (epoch < recording.epochs()) {
                records.send(index, grouping.deal(recording.share(epoch, index, grouping.groups())));
            }
        }

        private void total() {
            credits.receive(index).forEach(pairs -> totals.addAll(pairs, 0, pairs.length));
        }

        private List<long[]> split(Credits all) {
            long[][] pairs = new long[grouping.groups()][1024];
            int[] lengths = new int[pairs.length];
            all.forEach((subscriber, closed, _) -> {
                int part = Numbers.part(subscriber, SEED, pairs.length);
                if (lengths[part] == pairs[part].length) {
                    pairs[part] = Arrays.copyOf(pairs[part], 2 * lengths[part]);
                }
                pairs[part][lengths[part]] = subscriber;
                pairs[part][lengths[part] + 1] = closed;
                lengths[part] += 2 * Long.signum(closed);
            });
            Arrays.setAll(pairs, part -> Arrays.copyOf(pairs[part], lengths[part]));
            return List.of(pairs);
        }
    }
}
