package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of two sites, the first has two voters. */
class TopologyChangeTest {
    private final Topology present = Topologies.of(2, 2);

    @Test
    void theVoterThatStaysKeepsItsPlace() {
        TopologyChange change = TopologyChange.of(present, 0, withFirstSite(present, 3, 2));

        assertThat(change.topology().voters()).containsExactly("a-1", "b-1", "a-2");
        assertThat(change.topology().withoutNode("a-1").voters()).containsExactly("a-3", "b-1", "a-2");
        assertThatThrownBy(() -> TopologyChange.of(present, 0, withFirstSite(present, 2, 3)))
                .hasMessageContaining("list them as a-3, a-2");
    }

    @Test
    void bothVotersMayLeaveInOneChange() {
        assertThat(TopologyChange.of(present, 0, withFirstSite(present, 3, 4)).leaving())
                .containsExactly("a-1", "a-2");
    }

    @Test
    void theSecondVoterStaysAtItsSite() {
        Topology small = Topologies.of(List.of(1, 2), Settings.DEFAULT);

        assertThatThrownBy(() -> TopologyChange.of(present, 0, withFirstSite(present, 1)))
                .hasMessageContaining("second voter");
        assertThatThrownBy(() -> TopologyChange.of(small, 0, withFirstSite(small, 2)))
                .hasMessageContaining("second voter");
    }

    private static Topology withFirstSite(Topology topology, int... numbers) {
        List<Topology.Node> nodes = IntStream.of(numbers)
                .mapToObj(number -> Topologies.node(0, number - 1))
                .toList();
        return new Topology(
                List.of(
                        topology.sites().getFirst().withNodes(nodes),
                        topology.sites().getLast()),
                topology.links(),
                topology.settings());
    }
}
