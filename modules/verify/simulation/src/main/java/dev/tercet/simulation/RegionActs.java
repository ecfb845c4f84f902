package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.model.Topology;
import java.util.List;

/** Moves of whole regions, and what may strike meanwhile. */
final class RegionActs {

    private static final long SPLIT_MILLIS = 25_000;

    private final Cluster cluster;
    private final Faults faults;

    RegionActs(Cluster cluster, Faults faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    /** Often to the last site, which is the one that may have been added. */
    void moveRegion() {
        Topology topology = cluster.topology();
        List<Integer> sites = cluster.liveSites();
        String region = topology.siteName(cluster.random.nextInt(topology.regions()));
        String site = topology.siteName(cluster.oneIn(2) ? sites.getLast() : cluster.pick(sites));
        announce("the region " + region + " goes to " + site);
        cluster.order("moves a region", operations -> operations.moveRegion(region, site));
    }

    void interrupt(Runnable other) {
        moveRegion();
        cluster.sleep(cluster.random.nextLong(8_000));
        other.run();
    }

    /** Two of five sites can go on acknowledging batches without hearing of the move. */
    void split() {
        List<Integer> sites = cluster.liveSites();
        announce(faults.split(sites.subList(0, Math.max(1, (sites.size() - 1) / 2))));
        cluster.sleep(SPLIT_MILLIS);
    }
}
