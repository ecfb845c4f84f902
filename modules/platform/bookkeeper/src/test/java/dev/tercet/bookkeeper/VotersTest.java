package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VotersTest {
    @Test
    void noFigureOfALinkChangesAnId() {
        Topology topology = TestCluster.topology(5);
        List<Topology.Node> founding = new Voters(topology).all();
        for (Topology.Link edited : topology.links()) {
            List<Topology.Link> links = topology.links().stream()
                    .map(link -> link.equals(edited) ? new Topology.Link(link.between(), 900, 1) : link)
                    .toList();
            assertThat(new Voters(new Topology(topology.sites(), links, null)).all())
                    .isEqualTo(founding);
        }
        assertThat(founding)
                .map(Topology.Node::name)
                .isEqualTo(
                        IntStream.of(4, 3, 2, 1, 0).mapToObj(TestCluster::name).toList());
    }
}
