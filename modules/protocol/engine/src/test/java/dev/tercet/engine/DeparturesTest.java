package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeparturesTest {
    private static final String LEAVER = "b-2";

    private boolean hasLastLaneMoved;

    /** It has no replica and no vote, so only the lane can keep it. */
    @Test
    void aRemovedNodeStaysWhileALaneHasACopyOnIt() {
        try (World world = new World(1, Topologies.of(3, 2, Settings.DEFAULT.withEpochs(100, 1))).bootAll()) {
            ClusterRecord first = Founding.record(world.topology(), 1, 0);
            ClusterRecord record = first.with(
                    first.topology(),
                    first.retired(),
                    first.layout().withReplicas(_ -> List.of("a-1", "b-1")),
                    first.pending().withLeaving(List.of(LEAVER)));
            List<Membership> leaders = List.of("a-1", "b-1", "c-1").stream()
                    .map(node -> startLaneLeader(world.machine(node), record))
                    .toList();
            Departures departures = new Departures("a-1", leaders.getFirst().peers(), _ -> true);
            world.runFor(10_000);

            assertThat(departures.next(record)).isEmpty();
            assertThat(departures.obstacle(record, LEAVER).orElseThrow()).contains("lane");

            hasLastLaneMoved = true;
            world.runFor(10_000);
            assertThat(departures.next(record).orElseThrow().topology().node(LEAVER))
                    .isEmpty();
        }
    }

    private Membership startLaneLeader(Machine machine, ClusterRecord record) {
        Membership node = new Membership(machine.platform(), machine.name(), 1, record, Progress.initial(record));
        machine.run(() -> {
            node.reporter().lanes(() -> {
                boolean hasMoved = machine.site() < 2 || hasLastLaneMoved;
                return List.of(new LaneReport(
                        machine.site(), 0, 1, 9, 0, 0, hasMoved ? "a-2" : LEAVER, hasMoved, List.of(), false));
            });
            node.start();
        });
        return node;
    }
}
