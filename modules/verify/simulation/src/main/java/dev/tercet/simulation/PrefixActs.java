package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.List;

/** Moves of prefixes and of whole regions, and what may strike meanwhile. */
final class PrefixActs {
    private static final String PROMISE = "moves a prefix";

    /** Longer than a move takes from its order to its last drop. */
    private static final long STAGES_MILLIS = 45_000;

    private static final long SPLIT_MILLIS = 25_000;

    private final Cluster cluster;
    private final Faults faults;

    PrefixActs(Cluster cluster, Faults faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    /** A site's prefix, or the one that no site has, or a stretch of either that splits the traffic's numbers. */
    void movePrefix() {
        String prefix = (1 + cluster.random.nextInt(cluster.sites() + 1))
                + cluster.pick(List.of("", "", "", "1", "2", "10", "1000"));
        String site = cluster.topology().siteName(cluster.pick(cluster.liveSites()));
        announce("the prefix " + prefix + " goes to " + site);
        cluster.order(PROMISE, operations -> {
            try {
                operations.movePrefix(prefix, site);
            } catch (TercetException refused) {
                if (refused.code() != ErrorCode.CONFLICT
                        || !refused.getMessage().contains("has no region")) {
                    throw refused;
                }
                operations.moveRegion(cluster.topology().siteName(0), site);
                operations.movePrefix(prefix, site);
            }
        });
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

    /** Runs the other thing at a random stage of a move. The first moments, in which the lanes learn of it, are favoured. */
    void interrupt(Runnable other) {
        movePrefix();
        cluster.sleep(cluster.random.nextLong(cluster.oneIn(3) ? 1_500 : STAGES_MILLIS));
        other.run();
    }

    void interruptRegion(Runnable other) {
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

    void changeAgain() {
        if (cluster.oneIn(3)) {
            announce("the move is called off");
            cluster.order(PROMISE, Operations::cancelReassignment);
        } else {
            movePrefix();
        }
    }
}
