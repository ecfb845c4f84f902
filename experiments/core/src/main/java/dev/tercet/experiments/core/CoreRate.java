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
import dev.tercet.model.CreditRows;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code CoreRate FILE THREADS}: each thread is one part of a duty that counts every triple. Reading the records and adding up the
 * subscribers' totals are {@link Chores}. Messages are bytes, as between nodes. The graph stays in deltas: nothing is logged or rewritten.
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
    private static final int EPOCHS_READ_AHEAD = 2;
    // A cache of 128 MB took the warm workload from 54 to 42 CPU-seconds (journal/shard-files.md). It is off because it
    // doubled the memory and Tercet has no such cache, so turn it on only to repeat that comparison.
    private static final long KNOWN_BYTES = Long.getLong("knownMb", 0) << 20;

    private final Recording recording;
    private final Grouping grouping;
    private final Shuffle<FutureTask<List<Edges>>> records;
    private final Shuffle<Message> messages;
    private final Chores chores = new Chores();
    private final List<Longs> totals;
    private final AtomicLongArray trianglesByEpoch;

    private CoreRate(Recording recording, int threads) {
        this.recording = recording;
        grouping = Grouping.ofParts(new Sharding(SEED, threads * SHARDS_PER_PART), threads);
        records = new Shuffle<>(threads);
        messages = new Shuffle<>(threads);
        totals = Stream.generate(Longs::new).limit(threads).toList();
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
                totals.stream().mapToLong(Longs::fingerprint).sum(),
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
        private final KnownEdges known = new KnownEdges(KNOWN_BYTES / grouping.groups());
        private long cpuNanos;

        Part(int index) {
            this.index = index;
            Duty duty = new Duty(HOMES, PLAN, 0);
            shards = emptyShards(grouping, index);
            group = new ShardGroup(grouping, index, duty, shards);
        }

        @Override
        public void run() {
            IntStream.range(0, EPOCHS_READ_AHEAD).forEach(this::order);
            for (int epoch = 0; epoch < recording.epochs(); epoch++) {
                order(epoch + EPOCHS_READ_AHEAD);
                Edges share = nextShare();
                Pass pass = group.begin(HalfEpoch.arrivalsOf(epoch + 1));
                pass.allowLargeRounds();
                List<Message> sent = pass.deduplicate(KNOWN_BYTES == 0 ? share : known.sift(share));
                while (!sent.isEmpty()) {
                    messages.send(index, sent);
                    chores.doUntil(() -> messages.hasAllFor(index));
                    sent = pass.exchange(messages.receive(index));
                }
                Pass.Outcome outcome = pass.finish();
                for (Changes changes : outcome.changes()) {
                    shards.get(changes.shard() % SHARDS_PER_PART).apply(changes);
                }
                Credits credits = outcome.credits();
                trianglesByEpoch.addAndGet(epoch, credits.triangles());
                chores.add(() -> total(credits));
                // An epoch adds two chores for each part.
                chores.doAllBut(2 * grouping.groups() * (EPOCHS_READ_AHEAD - 1));
            }
            chores.doAllBut(0);
            cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        /** Has one piece of the epoch read, and dealt to all parts. */
        private void order(int epoch) {
            if (epoch < recording.epochs()) {
                FutureTask<List<Edges>> dealing =
                        new FutureTask<>(() -> grouping.deal(recording.share(epoch, index, grouping.groups())));
                records.send(index, Collections.nCopies(grouping.groups(), dealing));
                chores.add(dealing);
            }
        }

        private Edges nextShare() {
            Edges share = new Edges(Recording.EPOCH_RECORDS / grouping.groups() * 9 / 8);
            List<FutureTask<List<Edges>>> dealings = records.receive(index);
            dealings.forEach(FutureTask::run);
            try {
                for (FutureTask<List<Edges>> dealing : dealings) {
                    share.addAll(dealing.get().get(index));
                }
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException(e);
            }
            return share;
        }

        private void total(Credits credits) {
            long rows = credits.rows().stream().mapToLong(CreditRows::rowsAtMost).sum();
            long[][] pairs = new long[totals.size()][2 * (int) (rows / totals.size() + 1)];
            int[] lengths = new int[pairs.length];
            credits.forEach((subscriber, closed, _) -> {
                int part = Numbers.part(subscriber, SEED, pairs.length);
                if (lengths[part] == pairs[part].length) {
                    pairs[part] = Arrays.copyOf(pairs[part], 2 * lengths[part]);
                }
                pairs[part][lengths[part]] = subscriber;
                pairs[part][lengths[part] + 1] = closed;
                lengths[part] += 2 * Long.signum(closed);
            });
            for (int turn = 0; turn < pairs.length; turn++) {
                int part = (index + turn) % pairs.length;
                synchronized (totals.get(part)) {
                    totals.get(part).addAll(pairs[part], 0, lengths[part]);
                }
            }
        }
    }
}
