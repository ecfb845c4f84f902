package dev.tercet.cli;

import dev.tercet.client.Producer;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Topology;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carrier traffic at a steady rate, for as long as the process lives. A site that is refused waits, then catches up.
 */
final class DemoTraffic {
    private static final long SEED = 1;
    private static final long TICK_MS = 250;
    /** Sets the population: small enough that circles fill, and triangles close, from the first seconds. */
    private static final long LOADED_AFTER_S = 600;

    private static final int CATCH_UP_FACTOR = 4;
    private static final Duration FOR_EVER = Duration.ofDays(365);

    private final Spec spec;
    private final Workload workload;
    private final long startNanos = System.nanoTime();

    private DemoTraffic(Spec spec) {
        this.spec = spec;
        this.workload = spec.workload();
    }

    static DemoTraffic start(Topology topology, TercetClient client, int recordsPerS) {
        DemoTraffic traffic = new DemoTraffic(new Spec(
                Spec.Kind.CARRIER,
                SEED,
                Spec.sitesOf(topology),
                LOADED_AFTER_S * recordsPerS,
                0,
                recordsPerS,
                Spec.DEFAULT_NEW_SHARE,
                true,
                1));
        for (Topology.Site site : topology.sites()) {
            TercetClient there = client.atSite(site.name()).withPatience(FOR_EVER);
            Thread.startVirtualThread(() -> traffic.feed(topology.site(site.name()), there));
        }
        return traffic;
    }

    boolean isPlanted(List<Long> members) {
        return isPartOfOne(members, workload.rings(0, recordsDue()));
    }

    /** A scan can catch a ring while it forms, and the feed shows its alert only once, with the members so far. */
    static boolean isPartOfOne(List<Long> members, List<Workload.Ring> rings) {
        return rings.stream().anyMatch(ring -> ring.members().containsAll(members));
    }

    private long recordsDue() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) * spec.paceRecordsPerS() / 1000;
    }

    private void feed(int site, TercetClient client) {
        long mostPerTick = 1 + spec.partOf(site, CATCH_UP_FACTOR * spec.paceRecordsPerS() * TICK_MS / 1000);
        try (Producer producer = new Producer(client, Producer.Options.DEFAULT)) {
            for (long sent = 0; ; ) {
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
