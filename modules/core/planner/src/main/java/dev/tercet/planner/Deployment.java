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
 */
public record Deployment(
        List<Site> sites,
        int machines,
        int machinesToRace,
        int parts,
        long edgesWhenFull,
        @Nullable Double daysUntilFull,
        @Nullable Settled settled) {
    private static final double SECONDS_PER_DAY = 86_400;

    /** They cost little, and let the smallest sites grow eightfold. */
    private static final int LEAST_PARTS = 8;

    /** @param edges the new edges of one window. Those that are called again stay longer, so the graph is at least this large. */
    public record Settled(long edges, int machines) {}

    /**
     * @param limit what decides the number of machines: disk, reads, memory, cores, or replicas, which need two
     * @param memoryBytes what it cannot do without. The rest of the machines' memory caches pages.
     * @param edgesWhenFull how many edges the cluster can hold before these machines run out of something
     * @param runsOutOf what that is: disk, reads, memory or cores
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
            String runsOutOf) {}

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
        int parts = Math.max(Math.max(LEAST_PARTS, Topology.partsFor(largest(sites))), Math.ceilDiv(grown, 2));
        return new Deployment(
                sites,
                machines(sites),
                machines(sites(topology, forecast, goal, true)),
                Math.min(parts, topology.settings().mostParts()),
                edgesWhenFull,
                goal.newEdgesPerDay > 0 ? (double) (edgesWhenFull - goal.edges) / goal.newEdgesPerDay : null,
                topology.settings().retentionS() > 0 ? new Settled(settledEdges, machines(settled)) : null);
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
