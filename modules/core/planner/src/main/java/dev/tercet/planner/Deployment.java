package dev.tercet.planner;

import dev.tercet.model.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The least that a plan needs to run. Every figure includes all replicas.
 *
 * @param machinesToRace with which both replicas at a duty's home can compute all the time, which hides slow machines
 * @param parts a good value for the setting of that name
 * @param daysUntilFull until the first site runs out of anything, if edges keep coming at the given rate; null if none do
 * @param settled what retention leads to; null if it is off
 * @param peak of these machines, with the parts that the settings have, or else with those that are advised
 */
public record Deployment(
        List<Site> sites,
        int machines,
        int machinesToRace,
        int parts,
        long edgesWhenFull,
        @Nullable Double daysUntilFull,
        @Nullable Settled settled,
        Peak peak) {
    private static final double SECONDS_PER_DAY = 86_400;

    /** They cost little, and let the smallest sites grow eightfold. */
    private static final int LEAST_PARTS = 8;

    /** @param edges the new edges of one window. Those that are called again stay longer, so the graph is at least this large. */
    public record Settled(long edges, int machines) {}

    /**
     * @param limit what decides the number of machines: disk, reads, memory, cores, counting, or replicas, which need two
     * @param memoryBytes what it cannot do without. The rest of the machines' memory caches pages.
     * @param edgesWhenFull how many edges the cluster can hold before these machines run out of something
     * @param runsOutOf what that is: disk, reads, memory, cores or counting
     * @param leastParts with which its team is busy for half of the time
     */
    public record Site(
            String name,
            int machines,
            String limit,
            double busyCores,
            long memoryBytes,
            long diskBytes,
            long readsPerS,
            long edgesWhenFull,
            String runsOutOf,
            int leastParts) {}

    /** @param limit cores, reads, or counting, which is the time that a team takes for an epoch */
    public record Peak(long recordsPerS, String site, String limit) {}

    /** @param readsPerS random reads of 4 KiB */
    public record Machine(int cores, long memoryBytes, long diskBytes, long readsPerS) {}

    /** @param edges distinct ones, to be held */
    public record Goal(long edges, long newEdgesPerDay, Machine machine) {}

    public static Deployment of(Topology topology, Forecast forecast, Goal goal) {
        List<Site> sites = sites(topology, forecast, goal);
        long edgesWhenFull = sites.stream().mapToLong(Site::edgesWhenFull).min().orElse(0);
        long settledEdges = edgesOfOneWindow(topology, goal.newEdgesPerDay);
        List<Site> settled = sites(topology, forecast, new Goal(settledEdges, goal.newEdgesPerDay, goal.machine));
        // The parts are fixed for life, so they must also do for the machines that are added as the graph grows.
        List<Site> whenFull = sites(topology, forecast, new Goal(edgesWhenFull, goal.newEdgesPerDay, goal.machine));
        int grown = Math.max(largest(whenFull), largest(settled));
        int forTheRate = sites.stream().mapToInt(Site::leastParts).reduce(LEAST_PARTS, Math::max);
        int parts = Math.min(
                topology.settings().mostParts(),
                Math.max(Math.max(forTheRate, Topology.partsFor(largest(sites))), Math.ceilDiv(grown, 2)));
        int partsInUse = topology.settings().parts() > 0 ? topology.settings().parts() : parts;
        Peak peak = sites.stream()
                .map(site -> new SiteNeeds(topology, forecast, goal, topology.site(site.name), false)
                        .peak(site.machines, partsInUse))
                .min(Comparator.comparingLong(Peak::recordsPerS))
                .orElseThrow();
        return new Deployment(
                sites,
                machines(sites),
                machines(sites(topology, forecast, goal, true)),
                parts,
                edgesWhenFull,
                goal.newEdgesPerDay > 0 ? (double) (edgesWhenFull - goal.edges) / goal.newEdgesPerDay : null,
                topology.settings().retentionS() > 0 ? new Settled(settledEdges, machines(settled)) : null,
                peak);
    }

    /** 0 if retention is off. */
    public static long edgesOfOneWindow(Topology topology, long newEdgesPerDay) {
        return (long) (newEdgesPerDay * (topology.settings().retentionS() / SECONDS_PER_DAY));
    }

    /** The site that runs out of something first. */
    public Site firstFull() {
        return Collections.min(sites, Comparator.comparingLong(Site::edgesWhenFull));
    }

    public int largestSite() {
        return largest(sites);
    }

    private static int machines(List<Site> sites) {
        return sites.stream().mapToInt(Site::machines).sum();
    }

    private static List<Site> sites(Topology topology, Forecast forecast, Goal goal) {
        return sites(topology, forecast, goal, false);
    }

    private static List<Site> sites(Topology topology, Forecast forecast, Goal goal, boolean races) {
        return IntStream.range(0, topology.sites().size())
                .filter(site ->
                        forecast.tallied().get(site) > 0 || forecast.shares().get(site) > 0)
                .mapToObj(site -> new SiteNeeds(topology, forecast, goal, site, races).size())
                .toList();
    }

    private static int largest(List<Site> sites) {
        return sites.stream().mapToInt(Site::machines).max().orElse(0);
    }
}
