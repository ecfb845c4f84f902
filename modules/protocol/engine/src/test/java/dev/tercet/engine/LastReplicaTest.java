package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LastReplicaTest {
    /** The sites are so large that no lane needs the replicas that stay down. */
    @Test
    void oneReplicaOnItsDiskIsEnoughWhileOthersStayDown() {
        Settings settings = new Settings(null, 1, null, null, null).withParts(1, 1);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 6, settings)).startAll()) {
            cluster.grow(10);
            cluster.awaitWhole();
            List<Machine> replicas = cluster.replicas(new Part(2, 0));
            replicas.forEach(Machine::losePower);
            cluster.world.runFor(60_000);
            assertThat(cluster.status().state()).isEqualTo(Status.State.FROZEN);

            replicas.getFirst().wipe();
            cluster.start(replicas.getFirst());
            cluster.start(replicas.getLast());

            cluster.await(status -> status.state() == Status.State.FRESH, 120_000);
            cluster.grow(2);
            cluster.assertExact();
        }
    }
}
