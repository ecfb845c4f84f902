package dev.tercet.planner;

import dev.tercet.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The least that a plan needs to run. Every figure includes all replicas.
 *
 * @param parts a good value for the setting of that name
 * @param daysUntilFull until the first site's disks are full, if edges keep coming at the given rate; null if none do
 */
public record Deployment(
        List<Site> sites,
        int machines,
        int parts,
        long edgesWhenFull,
        @Nullable Double daysUntilFull) {
    /**
     * @param limit what decides the number of machines: disk, reads, memory, cores, or replicas, which need two
     * @param memoryBytes what it cannot do without. The rest of the machines' memory caches pages.
     */
    public record Site(
            String name,
            int machines,
            String limit,
            double busyCores,
            long memoryBytes,
            long diskBytes,
            long readsPerS,
            long edgesWhenFull) {}

    /** @param readsPerS random reads of 4 KiB */
    public record Machine(int cores, long memoryBytes, long diskBytes, long readsPerS) {}

    /** @param edges distinct ones, to be held */
    public record Goal(long edges, long newEdgesPerDay, Machine machine) {}

    public static Deployment of(Topology topology, Forecast forecast, Goal goal) {
        List<Site> sites = sites(topology, forecast, goal);
        long edgesWhenFull = sites.stream().mapToLong(Site::edgesWhenFull).min().orElse(0);
        // The parts are fixed for life, so they must also do for the machines that are added once the disks are full.
        List<Site> whenFull = sites(topology, forecast, new Goal(edgesWhenFull, goal.newEdgesPerDay, goal.machine));
        int parts = Math.max(4 * largest(sites), largest(whenFull));
        return new Deployment(
                sites,
                sites.stream().mapToInt(Site::machines).sum(),
                Math.min(parts, topology.settings().mostParts()),
                edgesWhenFull,
                goal.newEdgesPerDay > 0 ? (double) (edgesWhenFull - goal.edges) / goal.newEdgesPerDay : null);
    }

    private static List<Site> sites(Topology topology, Forecast forecast, Goal goal) {
        return IntStream.range(0, topology.sites().size())
                .filter(site ->
                        forecast.tallied().get(site) > 0 || forecast.shares().get(site) > 0)
                .mapToObj(site -> new SiteNeeds(topology, forecast, goal, site).size())
                .toList();
    }

    private static int largest(List<Site> sites) {
        return sites.stream().mapToInt(Site::machines).max().orElse(0);
    }
}
