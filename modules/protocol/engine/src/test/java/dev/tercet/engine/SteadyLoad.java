package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Producers and analysts at the first node of each site, who keep their pace however late the replies are. One record
 * in twenty is a new call, and the others repeat earlier ones, so shadow sites stand by as they do on a settled graph.
 */
final class SteadyLoad {
    private static final int SUBSCRIBERS = 30_000;
    /** Calls go to so many of the following subscribers, which makes triangles. */
    private static final int REACH = 100;

    private static final int BATCH_RECORDS = 1_500;
    private static final long PACE_MILLIS = 100;

    private record Saved(long dueMillis, long stamp, int[] ends) {}

    private record Heard(long atMillis, Answers.Count count) {}

    /** @param p99Millis from when a batch was due until an analyst held an answer that includes it */
    record Service(long medianMillis, long p99Millis, int refusals) {}

    private final Cluster cluster;
    private final World world;
    private final int sites;
    private final Random random = new Random(3);
    private final List<int[]> calls = new ArrayList<>();
    private final List<Saved> saved = new ArrayList<>();
    private final List<Heard> heard = new ArrayList<>();
    private final List<Long> refusedMillis = new ArrayList<>();
    private int sent;
    private boolean sends = true;

    SteadyLoad(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.sites = cluster.topology.sites().size();
        for (int site = 0; site < sites; site++) {
            Machine machine = world.machines(site).getFirst();
            Engine engine = cluster.call(machine.name(), running -> running);
            world.scope().spawn("clients", () -> {
                while (true) {
                    if (sends) {
                        send(machine, engine.ingest());
                    }
                    var _ = machine.start(() -> {
                        Answers.Count count = engine.answers().count(Moment.LATEST);
                        return heard.add(new Heard(world.nowMillis(), count));
                    });
                    world.scheduler().sleep(PACE_MILLIS);
                }
            });
        }
    }

    private void send(Machine machine, Ingest ingest) {
        int[] ends = Stream.generate(this::call)
                .limit(BATCH_RECORDS)
                .flatMapToInt(Arrays::stream)
                .toArray();
        Ingest.Batch batch = new Ingest.Batch(
                "producer-" + sent++,
                0,
                Edges.wrap(Arrays.stream(ends).mapToLong(this::number).toArray()));
        long dueMillis = world.nowMillis();
        var _ = machine.start(() -> {
            while (true) {
                try {
                    return saved.add(new Saved(dueMillis, ingest.save(batch).stamp(), ends));
                } catch (TercetException refused) {
                    refusedMillis.add(dueMillis);
                    machine.platform().scheduler().sleep(1_000);
                }
            }
        });
    }

    private int[] call() {
        if (calls.isEmpty() || random.nextInt(20) == 0) {
            int caller = random.nextInt(SUBSCRIBERS - REACH);
            calls.add(new int[] {caller, caller + 1 + random.nextInt(REACH)});
            return calls.getLast();
        }
        return calls.get(random.nextInt(calls.size()));
    }

    private long number(int subscriber) {
        return (1 + subscriber % sites) * 1_000_000L + subscriber;
    }

    /** Sends no more, and waits until an answer includes every batch. */
    void finish() {
        sends = false;
        assertThat(world.runUntil(() -> saved.size() == sent, 60_000))
                .as("every batch is saved")
                .isTrue();
        saved.sort(Comparator.comparingLong(Saved::stamp));
        assertThat(world.runUntil(() -> heard.getLast().count.watermark() >= saved.getLast().stamp, 60_000))
                .as("every batch is counted")
                .isTrue();
    }

    /** Recounts each answer at its own watermark, and every subscriber at the end. */
    void assertExact() {
        List<Set<Integer>> contacts =
                Stream.<Set<Integer>>generate(HashSet::new).limit(SUBSCRIBERS).toList();
        long[] trianglesOf = new long[SUBSCRIBERS];
        TreeMap<Long, List<Long>> truth = new TreeMap<>();
        truth.put(0L, List.of(0L, 0L));
        long triangles = 0;
        long edges = 0;
        for (Saved batch : saved) {
            for (int i = 0; i < batch.ends.length; i += 2) {
                int one = batch.ends[i];
                int other = batch.ends[i + 1];
                if (contacts.get(one).add(other)) {
                    contacts.get(other).add(one);
                    edges++;
                    for (int third : contacts.get(one)) {
                        if (contacts.get(other).contains(third)) {
                            triangles++;
                            IntStream.of(one, other, third).forEach(corner -> trianglesOf[corner]++);
                        }
                    }
                }
            }
            truth.put(batch.stamp, List.of(triangles, edges));
        }
        assertThat(triangles).isPositive();
        for (Heard answer : heard) {
            assertThat(List.of(answer.count.triangles(), answer.count.edges()))
                    .as("%s", answer)
                    .isEqualTo(truth.floorEntry(answer.count.watermark()).getValue());
        }
        for (int first = 0; first < SUBSCRIBERS; first += 1_000) {
            List<Integer> some = IntStream.range(first, first + 1_000).boxed().toList();
            List<Long> numbers = some.stream().map(this::number).toList();
            assertThat(cluster.call(
                                    "a-1",
                                    engine -> engine.answers().subscribers(numbers, Moment.atLeast(truth.lastKey())))
                            .subscribers())
                    .map(row -> List.of(row.contacts(), row.triangles()))
                    .isEqualTo(some.stream()
                            .map(one -> List.of((long) contacts.get(one).size(), trianglesOf[one]))
                            .toList());
        }
    }

    /** Of the batches that were due from that moment on. */
    Service serviceSince(long sinceMillis) {
        TreeMap<Long, Long> firstHeard = new TreeMap<>();
        for (Heard answer : heard) {
            if (firstHeard.ceilingKey(answer.count.watermark()) == null) {
                firstHeard.put(answer.count.watermark(), answer.atMillis);
            }
        }
        long[] delays = saved.stream()
                .filter(batch -> batch.dueMillis >= sinceMillis)
                .mapToLong(batch -> firstHeard.ceilingEntry(batch.stamp).getValue() - batch.dueMillis)
                .sorted()
                .toArray();
        return new Service(delays[delays.length / 2], delays[Math.ceilDiv(99 * delays.length, 100) - 1], (int)
                refusedMillis.stream().filter(due -> due >= sinceMillis).count());
    }
}
