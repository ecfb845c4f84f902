package dev.tercet.cli;

import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Edges;
import dev.tercet.model.Topology;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Five weeks of a carrier's history, a ring that formed in the last of them, and then its traffic at a steady rate, for as
 * long as the process lives. A site that is refused waits, then catches up.
 */
final class DemoTraffic {
    private static final long SEED = 1;
    private static final long TICK_MS = 250;
    /** Sets the population. Its circles are half full when the history ends, so they raise no alerts as they fill. */
    private static final long LOADED_AFTER_S = 240;

    /** The history has as many records as this much live traffic. */
    private static final long HISTORY_S = 120;

    private static final int HISTORY_DAYS = 35;
    private static final int SLOW_RING_DAYS = 7;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /** A workload plants a ring every 20 s of its pace, and this makes that one a minute. */
    private static final int PACE_FACTOR = 3;

    private static final int CATCH_UP_FACTOR = 4;
    private static final Duration FOR_EVER = Duration.ofDays(365);

    private final Spec spec;
    private final Workload workload;
    private final long recordsPerS;
    private final List<Long> slowRing;
    private volatile long startNanos = System.nanoTime();

    private DemoTraffic(Spec spec, long recordsPerS) {
        this.spec = spec;
        this.workload = spec.workload();
        this.recordsPerS = recordsPerS;
        // Fresh numbers, which the live traffic would use only after a year.
        long far = FOR_EVER.toSeconds() * recordsPerS;
        this.slowRing =
                workload.rings(far, far + 3_600 * recordsPerS).getFirst().members();
    }

    static DemoTraffic start(Topology topology, TercetClient client, int recordsPerS) {
        DemoTraffic traffic = new DemoTraffic(
                new Spec(
                        Spec.Kind.CARRIER,
                        SEED,
                        Spec.sitesOf(topology),
                        LOADED_AFTER_S * recordsPerS,
                        0,
                        (long) PACE_FACTOR * recordsPerS,
                        Spec.DEFAULT_NEW_SHARE,
                        true,
                        1),
                recordsPerS);
        List<TercetClient> sites = topology.sites().stream()
                .map(site -> client.atSite(site.name()).withPatience(FOR_EVER))
                .toList();
        Thread.startVirtualThread(() -> traffic.run(sites));
        return traffic;
    }

    private void run(List<TercetClient> sites) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, sites.size()).forEach(site -> threads.execute(() -> backfill(site, sites.get(site))));
        }
        startNanos = System.nanoTime();
        IntStream.range(0, sites.size()).forEach(site -> Thread.startVirtualThread(() -> feed(site, sites.get(site))));
        plantSlowRing(sites.getFirst());
    }

    private void backfill(int site, TercetClient client) {
        long records = spec.partOf(site, HISTORY_S * recordsPerS);
        long now = System.currentTimeMillis();
        try (Producer producer = new Producer(client.forBackfill(), Producer.Options.DEFAULT)) {
            for (int day = 0; day < HISTORY_DAYS; day++) {
                long from = records * day / HISTORY_DAYS;
                long[] ends = workload.batch(site, from, (int) (records * (day + 1) / HISTORY_DAYS - from));
                for (int at = 0; at < ends.length; at += 2) {
                    producer.add(ends[at], ends[at + 1], now - (HISTORY_DAYS - day) * DAY_MS);
                }
            }
        }
    }

    /** A day at a time, so that its last calls share no epoch with the history. */
    private void plantSlowRing(TercetClient client) {
        List<Edges> days =
                Stream.generate(() -> new Edges(0)).limit(SLOW_RING_DAYS).toList();
        Random random = new Random(SEED);
        for (int one = 0; one < slowRing.size(); one++) {
            for (long other : slowRing.subList(0, one)) {
                days.get(random.nextInt(SLOW_RING_DAYS)).add(slowRing.get(one), other);
            }
        }
        for (int day = 0; day < SLOW_RING_DAYS; day++) {
            long calledAt = System.currentTimeMillis() - (SLOW_RING_DAYS - 1 - day) * DAY_MS;
            client.save(null, 0, days.get(day), calledAt, _ -> {}, TercetClient.Splitting.NEVER);
        }
    }

    boolean isPlanted(List<Long> members) {
        return slowRing.containsAll(members) || isPartOfOne(members, workload.rings(0, recordsDue()));
    }

    /** A scan can catch a ring while it forms, and the feed shows its alert only once, with the members so far. */
    static boolean isPartOfOne(List<Long> members, List<Workload.Ring> rings) {
        return rings.stream().anyMatch(ring -> ring.members().containsAll(members));
    }

    private long recordsDue() {
        return (1000 * HISTORY_S + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)) * recordsPerS / 1000;
    }

    private void feed(int site, TercetClient client) {
        long mostPerTick = 1 + spec.partOf(site, CATCH_UP_FACTOR * recordsPerS * TICK_MS / 1000);
        try (Producer producer = new Producer(client, Producer.Options.DEFAULT)) {
            for (long sent = spec.partOf(site, HISTORY_S * recordsPerS); ; ) {
                Thread.sleep(TICK_MS);
                int records = (int) Math.min(spec.partOf(site, recordsDue()) - sent, mostPerTick);
                long[] ends = workload.batch(site, sent, records);
                for (int at = 0; at < ends.length; at += 2) {
                    producer.add(ends[at], ends[at + 1]);
                }
                sent += records;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
