package dev.tercet.engine;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Registry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new cluster is founded on the machines of an old one, as after a restore, while one old node is out of reach. */
class LeftoverNodeTest {
    @Test
    void theNewClusterIgnoresWhatTheOldNodeSays() {
        Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1));
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            World world = cluster.world;
            // The old cluster has published more often than the new one will in this test.
            world.runFor(120_000);
            Machine leftover = world.machine("c-2");
            leftover.isolate();
            List<Machine> others = world.machines().stream()
                    .filter(machine -> !machine.equals(leftover))
                    .toList();
            others.forEach(Machine::wipe);
            world.runFor(30_000);
            Registry.Document absent = new Registry.Document(Registry.ABSENT, new byte[0]);
            world.documents().keySet().forEach(key -> world.putDocument(key, absent));
            others.forEach(machine -> cluster.start(machine, topology.withoutNode("c-2")));
            world.runFor(8_000);

            leftover.reconnect();
            world.runFor(3_000);
            leftover.losePower();
            cluster.grow(5);
            cluster.assertExact();
        }
    }
}
