package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.api.Operations;
import dev.tercet.model.Topology;
import java.util.Map;
import java.util.TreeMap;

/** Changes of which duty counts which triple, and what may strike while edges are copied or dropped. */
final class PlanActs {
    private static final String PROMISE = "adopts a new plan";

    /** Longer than a change takes from its order to its first copy, its switch or its drop. */
    private static final long STAGES_MILLIS = 30_000;

    private final Cluster cluster;

    PlanActs(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Mostly to random duties, which copy and drop far more than a planner would. */
    void reassign() {
        Topology topology = cluster.topology();
        int rarity = 1 + cluster.random.nextInt(3);
        Map<String, String> owners = new TreeMap<>();
        for (int a = 0; a < topology.regions(); a++) {
            for (int b = 0; b <= a; b++) {
                for (int c = 0; c <= b; c++) {
                    if (cluster.oneIn(rarity)) {
                        owners.put(
                                String.join(",", topology.siteName(a), topology.siteName(b), topology.siteName(c)),
                                topology.siteName(cluster.random.nextInt(topology.regions())));
                    }
                }
            }
        }
        Map<String, String> given = cluster.oneIn(8) ? Map.of() : owners;
        announce("triples go to " + (given.isEmpty() ? "the planner's choice" : given));
        cluster.order(PROMISE, operations -> operations.reassign(given));
    }

    /** Runs the other thing at a random stage of a change. */
    void interrupt(Runnable other) {
        reassign();
        cluster.sleep(cluster.random.nextLong(STAGES_MILLIS));
        other.run();
    }

    /** @param storm may strike between the order and the moment when the site's nodes join, and after it */
    void addSite(Runnable storm) {
        Topology topology = cluster.topology();
        int site = topology.regions();
        announce("site " + topology.siteName(site) + " is added");
        cluster.order("adds a site", operations -> operations.replan(topology));
        if (cluster.oneIn(2)) {
            storm.run();
            new Recovery(cluster).healAndAwait();
        }
        cluster.order("lets a new site join", operations -> operations.restore(topology.siteName(site)));
        cluster.takeBack(site);
        cluster.heal();
        if (cluster.oneIn(2)) {
            storm.run();
        }
    }

    void changeAgain() {
        if (cluster.oneIn(3)) {
            announce("the change of plan is called off");
            cluster.order(PROMISE, Operations::cancelReassignment);
        } else {
            reassign();
        }
    }
}
