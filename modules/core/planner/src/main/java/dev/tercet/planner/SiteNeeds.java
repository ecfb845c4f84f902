package dev.tercet.planner;

import dev.tercet.model.Topology;
import dev.tercet.planner.Deployment.Goal;
import dev.tercet.planner.Deployment.Machine;
import java.util.Optional;

/** Finds the fewest machines that carry one site's share with room to grow. */
final class SiteNeeds {
    // The unit costs, for one replica. journal/sizing.md says where each was measured.
    private static final double DISK_BYTES_PER_EDGE = 6.7;
    private static final double DISK_BYTES_PER_ROW = 26;
    private static final double MEMORY_BYTES_PER_EDGE = 0.8;
    private static final double TALLY_BYTES_PER_SUBSCRIBER = 40;
    private static final double INGEST_MICROS_PER_RECORD = 1;
    private static final double LOOKUP_MICROS_PER_RECORD = 1.05;
    private static final double CLOSING_MICROS_PER_NEW_EDGE = 4.8;
    private static final double MICROS_PER_READ = 3.3;
    private static final double HISTORY_BYTES_PER_NEW_EDGE = 130;
    private static final double RETENTION_DISK_BYTES_PER_EDGE = 2.2;
    private static final double RETENTION_MICROS_PER_RECORD = 3.2;

    /** The default of {@code --memory-mb} is about this share of a machine. */
    private static final double USABLE_MEMORY = 0.55;
    /** The share of the disks, reads and cores that the goal may use. The rest is for growth, failover and catching up. */
    private static final double USABLE_AT_GOAL = 0.5;
    /** They count as used up at this share, since rewrites and moves need some room. */
    private static final double FULL = 0.9;

    private static final int MOST_MACHINES = 10_000;
    private static final long MOST_EDGES = 1L << 56;
    private static final double SECONDS_PER_DAY = 86_400;

    private final Topology topology;
    private final Forecast forecast;
    private final int index;
    private final Topology.Site site;
    private final Goal goal;
    private final Machine machine;
    private final double countedPerS;
    private final double newShare;
    private final double lookupMicros;
    private final double diskBytesPerEdge;
    private final double otherDiskBytes;
    private final double ledBytes;
    private final double memoryBytes;

    SiteNeeds(Topology topology, Forecast forecast, Goal goal, int index) {
        this.topology = topology;
        this.forecast = forecast;
        this.index = index;
        this.site = topology.sites().get(index);
        this.goal = goal;
        this.machine = goal.machine();
        double recordsPerS =
                topology.sites().stream().mapToLong(Topology.Site::recordsPerS).sum();
        double subscribers =
                topology.sites().stream().mapToLong(Topology.Site::subscribers).sum();
        boolean hasRetention = topology.settings().retentionS() > 0;
        lookupMicros = LOOKUP_MICROS_PER_RECORD + (hasRetention ? RETENTION_MICROS_PER_RECORD : 0);
        double fileBytesPerEdge = DISK_BYTES_PER_EDGE
                + (hasRetention ? RETENTION_DISK_BYTES_PER_EDGE : 0)
                + DISK_BYTES_PER_ROW * Math.min(2, subscribers / Math.max(1, goal.edges()));
        double replicas = Hosting.REPLICAS_AT_A_SITE * forecast.shares().get(index);
        double tallyBytes = forecast.tallied().get(index) * TALLY_BYTES_PER_SUBSCRIBER;
        // A site keeps its own lanes' backlog twice and, at worst, that of two sites that it is the partner of.
        long backlogBytes =
                4 * topology.settings().lanesPerSite() * (topology.settings().backlogMb() << 20);
        countedPerS = forecast.shares().get(index) * recordsPerS;
        newShare = Math.min(1, goal.newEdgesPerDay() / SECONDS_PER_DAY / Math.max(1, recordsPerS));
        diskBytesPerEdge = replicas * fileBytesPerEdge;
        double historyBytes = forecast.tallied().get(index)
                / Math.max(1, subscribers)
                * HISTORY_BYTES_PER_NEW_EDGE
                * goal.newEdgesPerDay()
                / SECONDS_PER_DAY
                * topology.settings().historyS();
        // A tally's snapshot is there twice while the next is written.
        otherDiskBytes = backlogBytes + 2 * tallyBytes + historyBytes;
        ledBytes = forecast.shares().get(index) * goal.edges() * fileBytesPerEdge;
        memoryBytes = tallyBytes + replicas * goal.edges() * MEMORY_BYTES_PER_EDGE;
    }

    Deployment.Site size() {
        int machines = Hosting.REPLICAS_AT_A_SITE;
        String limit = "replicas";
        while (machines < MOST_MACHINES && shortage(machines, USABLE_AT_GOAL).isPresent()) {
            limit = shortage(machines, USABLE_AT_GOAL).orElseThrow();
            machines++;
        }
        long edgesWhenFull = mostEdges(machines);
        return new Deployment.Site(
                site.name(),
                machines,
                limit,
                cores(machines),
                (long) memoryBytes,
                (long) diskBytes(),
                (long) readsPerS(machines),
                edgesWhenFull,
                holding(edgesWhenFull + 1).shortage(machines, FULL).orElse("disk"));
    }

    /** Every need grows with the edges, so a bisection finds where the first of them runs out. */
    private long mostEdges(int machines) {
        long fits = goal.edges();
        long tooMany = MOST_EDGES;
        while (tooMany - fits > 1) {
            long middle = fits + (tooMany - fits) / 2;
            if (holding(middle).shortage(machines, FULL).isEmpty()) {
                fits = middle;
            } else {
                tooMany = middle;
            }
        }
        return fits;
    }

    private SiteNeeds holding(long edges) {
        return new SiteNeeds(topology, forecast, new Goal(edges, goal.newEdgesPerDay(), machine), index);
    }

    /** What is needed beyond the usable share of so many machines. Memory may be used up, since its rest is only a cache. */
    private Optional<String> shortage(int machines, double usable) {
        if (diskBytes() > usable * machines * machine.diskBytes()) {
            return Optional.of("disk");
        } else if (cacheBytes(machines) < 0) {
            return Optional.of("memory");
        } else if (readsPerS(machines) > usable * machines * machine.readsPerS()) {
            return Optional.of("reads");
        }
        return cores(machines) > usable * machines * machine.cores() ? Optional.of("cores") : Optional.empty();
    }

    private double diskBytes() {
        return otherDiskBytes + diskBytesPerEdge * goal.edges();
    }

    private double cacheBytes(int machines) {
        return USABLE_MEMORY * machines * machine.memoryBytes() - memoryBytes;
    }

    /** Only leaders read: a page for each record, and another for a new edge. No page is taken to be hotter than another. */
    private double readsPerS(int machines) {
        double cached = Math.clamp(cacheBytes(machines) / Math.max(1, ledBytes), 0, 1);
        return countedPerS * (1 + newShare) * (1 - cached);
    }

    private double cores(int machines) {
        double micros = site.recordsPerS() * INGEST_MICROS_PER_RECORD
                + countedPerS * (lookupMicros + newShare * CLOSING_MICROS_PER_NEW_EDGE)
                + readsPerS(machines) * MICROS_PER_READ;
        return micros / 1e6;
    }
}
