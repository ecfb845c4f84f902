package dev.tercet.simulation;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import java.util.List;
import java.util.function.UnaryOperator;

/** Another cluster with the same sites and node names but other records, such as a staging copy. */
final class ForeignCluster {
    private static final long LIFE_MILLIS = 10_000;

    private ForeignCluster() {}

    /** Runs it in a world of its own, while time stands still in the caller's. */
    static Machine.Backup diskOf(Cluster original, String node) {
        Scenario scenario = new Scenario(original.random.nextLong(), original.topology(), List.of());
        try (World world = new World(scenario.seed(), scenario.topology())) {
            Cluster cluster = new Cluster(world, scenario, UnaryOperator.identity());
            cluster.heal();
            new Producers(cluster, new Traffic(cluster), new History()).start();
            world.runFor(LIFE_MILLIS);
            return world.machine(node).backUp();
        }
    }
}
