package dev.tercet.closing;

import static dev.tercet.closing.Rig.SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Part;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private static final long GOSSIP_MILLIS = 4_000;

    private final Rig rig = new Rig(2);

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void theFirstReadyReplicaOfEachPartLeadsAndAnotherSiteHasNoTeam() {
        assertThat(at(SPARE).team()).containsExactly("a-1", "a-1", "a-2", "a-2", "a-3", "a-3", "a-4", "a-4");
        assertThat(at(SPARE).hasOtherReadyReplicaHere()).isTrue();
        assertThat(at("b-1").team()).isEmpty();
    }

    @Test
    void aReplicaThatIsCatchingUpIsPassedOver() {
        Membership first = rig.at("a-1");
        List<GraphReport> behind = first.peers().report("a-1").orElseThrow().graphs().stream()
                .map(graph -> new GraphReport(graph.part(), GraphReport.State.CATCHING_UP, 0, 0, 0, 0, 0, 0, 0))
                .toList();
        first.reporter().graphs(() -> behind);
        rig.world.runFor(GOSSIP_MILLIS);

        assertThat(at("a-2").team()).startsWith(SPARE, SPARE, "a-2");
        assertThat(at(SPARE).hasOtherReadyReplicaHere()).isFalse();
        assertThat(at(SPARE).behindMillis(rig.checked() - 50)).isBetween(4_000L, 6_000L);
    }

    @Test
    void nobodyLeadsWhileOnePartHasNoReplica() {
        rig.world.machine("a-4").kill();
        rig.world.machine(SPARE).kill();
        rig.world.runFor(GOSSIP_MILLIS);

        assertThat(at("a-1").team()).isEmpty();
        assertThat(rig.stagesDuring(1_000, List.of("a-1", "a-2", "a-3"))).isEmpty();
    }

    private Election at(String node) {
        return new Election(
                rig.world.machine(node).platform(),
                rig.at(node).state(),
                rig.at(node).peers(),
                new Part(0, 0));
    }
}
