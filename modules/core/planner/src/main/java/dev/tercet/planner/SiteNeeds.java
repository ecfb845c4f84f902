package dev.tercet.planner;

import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.planner.Deployment.Goal;
import dev.tercet.planner.Deployment.Machine;
import java.util.Optional;

/** Finds the fewest machines that carry one site's share with room to grow. */
final class SiteNeeds {
    // The unit costs. journal/sizing.md says where each was measured. Bytes are those of one replica.
    private static final double FILE_BYTES_PER_EDGE = 7.3;
    private static final double FILE_BYTES_PER_AGE = 2.2;
    private static final double FILE_BYTES_PER_ROW = 26;
    /** Of the files' bytes: the change log and the saved layers. */
    private static final double LOGGED_SHARE = 0.2;
    /** Of the files' bytes: the deltas and the indexes of a hot replica. */
    private static final double DELTA_SHARE = 0.09;
    /** Of the files' bytes: the half pages, which are all that a lookup needs. */
    private static final double HALF_PAGE_SHARE = 0.5;

    private static final double TALLY_BYTES_PER_NUMBER = 24;
    private static final double SNAPSHOT_BYTES_PER_NUMBER = 12;
    /** For a subscriber who closes triangles on each of the 31 days that are kept. */
    private static final double DAYS_BYTES_PER_SUBSCRIBER = 31 * 2.5;

    private static final double HISTORY_BYTES_PER_CHANGE = 130;

    // Processor time is that of all replicas together.
    private static final double CORES_PER_MACHINE = 0.26;
    private static final double INGEST_MICROS_PER_RECORD = 0.5;
    private static final double MICROS_PER_LOOKUP = 0.5;
    private static final double RETENTION_MICROS_PER_LOOKUP = 0.9;
    private static final double MICROS_PER_CHANGE = 6;
    private static final double MICROS_PER_READ = 10;

    // A team ends each epoch together, so its parts bound the rate long before its processors do.
    private static final double RECORDS_PER_S_OF_A_PART = 230_000;
    private static final int CORES_PER_PART = 2;

    /** Subscribers also call numbers outside every prefix, which get rows and counts too. */
    private static final double NUMBERS_PER_SUBSCRIBER = 1.5;
    /** In each copy of the edges. A number has a row in every duty that holds any edge of it. */
    private static final double ROWS_PER_NUMBER = 2.9;

    /** The default of {@code --memory-mb} is about this share of a machine. */
    private static final double USABLE_MEMORY = 0.55;
    /** The share of the disks, reads and cores that the goal may use. The rest is for growth, failover and catching up. */
    private static final double USABLE_AT_GOAL = 0.5;
    /** They count as used up at this share, since rewrites and moves need some room. */
    private static final double FULL = 0.9;

    /** At a smaller site a twin computes only once its leader is slow. */
    private static final int LEAST_RACING_MACHINES = 4;

    private static final int MOST_MACHINES = 10_000;
    private static final long MOST_EDGES = 1L << 56;
    private static final double SECONDS_PER_DAY = 86_400;

    private final Topology topology;
    private final Forecast forecast;
    private final int index;
    private final boolean races;
    private final Topology.Site site;
    private final Goal goal;
    private final Machine machine;
    private final double recordsPerS;
    private final double lookupsPerS;
    /** Edges that come or go. */
    private final double changesPerS;

    private final double lookupMicros;
    /** Of one replica of each part that the site holds. */
    private final double hotFileBytes;

    /** Of the replicas that compute. */
    private final double computedFileBytes;

    private final double diskBytes;
    private final double memoryBytes;

    SiteNeeds(Topology topology, Forecast forecast, Goal goal, int index, boolean races) {
        this.topology = topology;
        this.forecast = forecast;
        this.index = index;
        this.races = races;
        int leaders = races ? 2 : 1;
        this.site = topology.sites().get(index);
        this.goal = goal;
        this.machine = goal.machine();
        recordsPerS =
                topology.sites().stream().mapToLong(Topology.Site::recordsPerS).sum();
        double subscribers =
                topology.sites().stream().mapToLong(Topology.Site::subscribers).sum();
        Settings settings = topology.settings();
        boolean hasRetention = settings.retentionS() > 0;
        double share = forecast.shares().get(index);
        double allChangesPerS = (hasRetention ? 2 : 1) * goal.newEdgesPerDay() / SECONDS_PER_DAY;
        // The share includes the shadows, which leave the computing to their home sites once it costs reads.
        lookupsPerS = leaders * share / 2 * recordsPerS;
        changesPerS = leaders * share / 2 * allChangesPerS;
        lookupMicros = MICROS_PER_LOOKUP + (hasRetention ? RETENTION_MICROS_PER_LOOKUP : 0);

        double numbers = Math.min(2.0 * goal.edges(), NUMBERS_PER_SUBSCRIBER * subscribers);
        double rows = Math.min(2.0 * goal.edges(), ROWS_PER_NUMBER * numbers);
        double bytesPerEdge = FILE_BYTES_PER_EDGE + (hasRetention ? FILE_BYTES_PER_AGE : 0);
        hotFileBytes = share * (bytesPerEdge * goal.edges() + FILE_BYTES_PER_ROW * rows);
        computedFileBytes = leaders * hotFileBytes / 2;
        double talliedShare = forecast.tallied().get(index) / Math.max(1, subscribers);
        memoryBytes =
                talliedShare * numbers * TALLY_BYTES_PER_NUMBER + DELTA_SHARE * (hotFileBytes / 2 + computedFileBytes);

        // A site keeps its own lanes' backlog twice and, at worst, that of two sites that it is the partner of.
        long backlogBytes = 4 * settings.lanesPerSite() * (settings.backlogMb() << 20);
        double historyBytes = talliedShare * HISTORY_BYTES_PER_CHANGE * allChangesPerS * settings.historyS();
        // A tally's snapshot is there twice while the next is written.
        double snapshotBytes = 2 * talliedShare * numbers * SNAPSHOT_BYTES_PER_NUMBER;
        diskBytes = Hosting.REPLICAS_AT_A_SITE * (1 + LOGGED_SHARE) * hotFileBytes
                + backlogBytes
                + historyBytes
                + snapshotBytes
                + talliedShare * Math.min(subscribers, 2.0 * goal.newEdgesPerDay()) * DAYS_BYTES_PER_SUBSCRIBER;
    }

    Deployment.Site size() {
        int machines = races ? LEAST_RACING_MACHINES : Hosting.REPLICAS_AT_A_SITE;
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
                machines * CORES_PER_MACHINE + workingCores(machines),
                (long) memoryBytes,
                (long) diskBytes,
                (long) readsPerS(machines),
                edgesWhenFull,
                holding(edgesWhenFull + 1).shortage(machines, FULL).orElse("disk"),
                leastParts());
    }

    /** The rate of the whole cluster that this site allows, if the records stay of one kind. */
    Deployment.Peak peak(int machines, int parts) {
        double ofCores = machines * (FULL * machine.cores() - CORES_PER_MACHINE) / workingCores(machines);
        double ofReads = FULL * machines * machine.readsPerS() / readsPerS(machines);
        double ofCounting = Math.min(parts, machines * machine.cores()) / busyParts();
        double least = Math.min(ofCounting, Math.min(ofCores, ofReads));
        return new Deployment.Peak(
                (long) (least * recordsPerS),
                site.name(),
                least == ofCounting ? "counting" : least == ofReads ? "reads" : "cores");
    }

    private int leastParts() {
        return Math.min(topology.settings().mostParts(), (int) Math.ceil(busyParts() / USABLE_AT_GOAL));
    }

    /** So many parts would have no time to spare. */
    private double busyParts() {
        return forecast.shares().get(index) / 2 * recordsPerS / RECORDS_PER_S_OF_A_PART;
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
        return new SiteNeeds(topology, forecast, new Goal(edges, goal.newEdgesPerDay(), machine), index, races);
    }

    /** What is needed beyond the usable share of so many machines. Memory may be used up, since its rest is only a cache. */
    private Optional<String> shortage(int machines, double usable) {
        if (diskBytes > usable * machines * machine.diskBytes()) {
            return Optional.of("disk");
        } else if (cacheBytes(machines) < 0) {
            return Optional.of("memory");
        } else if (readsPerS(machines) > usable * machines * machine.readsPerS()) {
            return Optional.of("reads");
        } else if (CORES_PER_PART * Math.min(topology.settings().mostParts(), busyParts() / usable)
                > (double) machines * machine.cores()) {
            return Optional.of("counting");
        }
        return workingCores(machines) > usable * machines * (machine.cores() - CORES_PER_MACHINE)
                ? Optional.of("cores")
                : Optional.empty();
    }

    private double cacheBytes(int machines) {
        return USABLE_MEMORY * machines * machine.memoryBytes() - memoryBytes;
    }

    /** A lookup needs a half page, and a change the whole pages of two rows. No page is taken to be hotter than another. */
    private double readsPerS(int machines) {
        double cached = Math.clamp(cacheBytes(machines) / Math.max(1, computedFileBytes), 0, 1);
        return lookupsPerS * Math.max(0, 1 - cached / HALF_PAGE_SHARE) + (cached < 1 ? 2 * changesPerS : 0);
    }

    /** Beyond what every machine spends at any rate. */
    private double workingCores(int machines) {
        double micros = site.recordsPerS() * INGEST_MICROS_PER_RECORD
                + lookupsPerS * lookupMicros
                + changesPerS * MICROS_PER_CHANGE
                + readsPerS(machines) * MICROS_PER_READ;
        return micros / 1e6;
    }
}
