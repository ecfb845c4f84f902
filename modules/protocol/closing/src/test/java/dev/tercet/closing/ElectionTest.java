package dev.tercet.closing;

import static dev.tercet.closing.Rig.SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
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
        assertThat(teamAt("a-1")).containsExactly("a-1", "a-1", "a-2", "a-2", "a-3", "a-3", "a-4", "a-4");
        assertThat(at(SPARE).hasOtherReadyReplicaHere()).isTrue();
        assertThat(teamAt(SPARE)).isEmpty();
        assertThat(teamAt("b-1")).isEmpty();
    }

    @Test
    void aReplicaThatIsCatchingUpIsPassedOver() {
        Membership first = rig.at("a-1");
        List<GraphReport> behind = first.peers().report("a-1").orElseThrow().graphs().stream()
                .map(graph -> new GraphReport(graph.part(), GraphReport.State.CATCHING_UP, 0, 0, 0, 0, 0, 0, 0))
                .toList();
        first.reporter().graphs(() -> behind);
        rig.world.runFor(GOSSIP_MILLIS);

        assertThat(teamAt(SPARE)).startsWith(SPARE, SPARE, "a-2");
        assertThat(at(SPARE).hasOtherReadyReplicaHere()).isFalse();
        assertThat(at(SPARE).behindMillis(rig.checked() - 50)).isBetween(4_000L, 6_000L);
    }

    @Test
    void nobodyLeadsWhileOnePartHasNoReplica() {
        rig.world.machine("a-4").kill();
        rig.world.machine(SPARE).kill();
        rig.world.runFor(GOSSIP_MILLIS);

        assertThat(teamAt("a-1")).isEmpty();
        assertThat(rig.stagesDuring(1_000, List.of("a-1", "a-2", "a-3"))).isEmpty();
    }

    /** In which the node's replica of the first part would lead. */
    private List<String> teamAt(String node) {
        return at(node).choose(true, rig.checked(), 0).leaders().stream()
                .flatMap(List::stream)
                .toList();
    }

    private Election at(String node) {
        Platform platform = rig.world.machine(node).platform();
        Membership at = rig.at(node);
        Part part = new Part(0, 0);
        return new Election(platform, at.state(), at.peers(), part, new Race(platform, at.state(), at.peers(), part));
    }
}
