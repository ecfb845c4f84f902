package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LongCopyTest {
    /** A large tally on a narrow link is in the same position as this small one, with one second of history. */
    @Test
    void aTallysCopyMayTakeLongerThanItsSourceKeepsItsLog() {
        Settings settings = new Settings(null, null, null, 1, null).withParts(1, 1);
        List<Topology.Link> far = Topologies.of(3, 3).links().stream()
                .map(link -> new Topology.Link(link.between(), 400, 1_000))
                .toList();
        try (Cluster cluster = new Cluster(5, new Topology(Topologies.of(3, 3).sites(), far, settings)).startAll()) {
            cluster.awaitWhole();
            cluster.grow(5);
            cluster.world.runFor(30_000);
            Part part = new Part(0, 0);
            Machine shadow = cluster.replicas(part).getLast();
            shadow.kill();
            // So that the copy has to cross the link.
            Machine neighbour = cluster.replicas(part).get(2);
            neighbour.kill();
            new PermanentRecord(shadow, part, PermanentRecord.Kind.TALLY)
                    .files()
                    .forEach(shadow.disk()::delete);
            cluster.world.runFor(10_000);
            cluster.start(shadow);

            cluster.growInEveryEpoch(300);

            assertThat(shadow.disk().files())
                    .filteredOn(path -> path.contains("snapshot.aside"))
                    .isEmpty();
            assertThat(cluster.count(Counter.TALLY_COPIES)).isOne();
            cluster.start(neighbour);
            cluster.awaitWhole();
            cluster.assertExact();
        }
    }
}
