package dev.tercet.planner;

import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan needs to run. Every figure includes the standby replicas.
 *
 * @param daysUntilFull until memory is full, if edges keep coming at the given rate; null if none do
 */
public record Deployment(
        List<Site> sites,
        int machines,
        int cores,
        long memoryBytes,
        long diskBytes,
        long edgesWhenFull,
        @Nullable Double daysUntilFull) {
    /** @param limit what decides the number of machines: memory, cores, or replicas, which need two */
    public record Site(String name, int machines, String limit, double busyCores, long memoryBytes, long diskBytes) {}

    /** @param edges distinct ones, to be held */
    public record Goal(long edges, long newEdgesPerDay, int machineCores, long machineMemoryBytes) {}

    // The unit costs, on the carrier workload and for one copy. They are fitted to the run of 10 billion
    // edges in docs/performance.md; of the two rates, only the sum of their costs was measured.
    private static final double MEMORY_BYTES_PER_EDGE = 19;
    private static final double MEMORY_BYTES_PER_SUBSCRIBER = 40;
    private static final double DISK_BYTES_PER_EDGE = 16;
    /** The graph's snapshot, and the next while it is written. Each is four fifths of the graph in memory. */
    private static final double SNAPSHOT_BYTES_PER_EDGE = 2 * 0.8 * MEMORY_BYTES_PER_EDGE;

    private static final double INGESTED_RECORDS_PER_CORE_S = 1_000_000;
    private static final double COUNTED_RECORDS_PER_CORE_S = 600_000;

    private static final int REPLICAS = 2;
    /** The graph may use this share of memory. The rest is for the heap, the page cache, and a second generation while the plan changes. */
    private static final double USABLE_MEMORY = 0.6;
    /** The share of the cores that normal load may use. The rest is for catching up. */
    private static final double USABLE_CORES = 0.5;

    public static Deployment of(Topology topology, Forecast forecast, Goal goal) {
        long recordsPerS =
                topology.sites().stream().mapToLong(Topology.Site::recordsPerS).sum();
        // A site keeps its own lanes' backlog and, at worst, that of two sites that it is the partner of.
        long backlogBytes =
                3 * topology.settings().lanesPerSite() * (topology.settings().backlogMb() << 20);
        double usableBytes = USABLE_MEMORY * goal.machineMemoryBytes;
        List<Site> sites = new ArrayList<>();
        double edgesWhenFull = Long.MAX_VALUE;
        for (int index = 0; index < topology.sites().size(); index++) {
            Topology.Site site = topology.sites().get(index);
            double share = REPLICAS * forecast.shares().get(index);
            double talliesBytes = REPLICAS * site.subscribers() * MEMORY_BYTES_PER_SUBSCRIBER;
            double memoryBytes = talliesBytes + share * goal.edges * MEMORY_BYTES_PER_EDGE;
            double cores =
                    site.recordsPerS() / INGESTED_RECORDS_PER_CORE_S + share * recordsPerS / COUNTED_RECORDS_PER_CORE_S;
            int forMemory = (int) Math.ceil(memoryBytes / usableBytes);
            int forCores = (int) Math.ceil(cores / (USABLE_CORES * goal.machineCores));
            int machines = Math.max(REPLICAS, Math.max(forMemory, forCores));
            String limit = machines == forMemory ? "memory" : machines == forCores ? "cores" : "replicas";
            long diskBytes =
                    backlogBytes + (long) (share * goal.edges * (DISK_BYTES_PER_EDGE + SNAPSHOT_BYTES_PER_EDGE));
            sites.add(new Site(site.name(), machines, limit, cores, (long) memoryBytes, diskBytes));
            edgesWhenFull =
                    Math.min(edgesWhenFull, (machines * usableBytes - talliesBytes) / (share * MEMORY_BYTES_PER_EDGE));
        }
        int machines = sites.stream().mapToInt(Site::machines).sum();
        return new Deployment(
                sites,
                machines,
                machines * goal.machineCores,
                sites.stream().mapToLong(Site::memoryBytes).sum(),
                sites.stream().mapToLong(Site::diskBytes).sum(),
                (long) edgesWhenFull,
                goal.newEdgesPerDay > 0 ? (edgesWhenFull - goal.edges) / goal.newEdgesPerDay : null);
    }
}
