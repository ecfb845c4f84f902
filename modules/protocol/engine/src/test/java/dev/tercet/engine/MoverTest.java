package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Move;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.TallyReport;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoverTest {
    private static final Part PART = new Part(0, 0);
    private static final List<String> PRESENT = List.of("a-1", "b-1", "c-1");
    private static final List<String> GOAL = List.of("a-1", "c-1");

    /** A move does not wait for a node that is given up, but such a node is no copy either. */
    @Test
    void theOldReplicaStaysWhileThoseThatAreLeftAreAtOneSite() {
        try (World world = new World(1, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).bootAll()) {
            ClusterRecord first = Founding.record(world.topology(), 1, 0);
            Layout layout = first.layout().withReplicas(_ -> PRESENT);
            ClusterRecord moving = first.with(
                    first.topology(),
                    first.retired(),
                    layout,
                    first.pending().withGivenUp(List.of("c-1")).withMoves(List.of(new Move(PART, GOAL, List.of()))));
            Membership node = startCompleteReplica(world.machine("a-1"), moving);
            startCompleteReplica(world.machine("b-1"), moving);

            world.runFor(10_000);
            assertThat(step(node, moving).replicas(PART)).isEqualTo(PRESENT);

            startCompleteReplica(world.machine("c-1"), moving);
            world.runFor(10_000);
            assertThat(step(node, moving).replicas(PART)).isEqualTo(GOAL);
        }
    }

    private static ClusterRecord step(Membership node, ClusterRecord record) {
        Copies copies = new Copies(node.state(), node.peers());
        return new Mover(Tuning.SHIPPED, copies, new Disks(node.peers(), 0), record).step();
    }

    private static Membership startCompleteReplica(Machine machine, ClusterRecord record) {
        Membership node = new Membership(machine.platform(), machine.name(), 1, record, Progress.initial(record));
        machine.run(() -> {
            node.reporter().graphs(() -> List.of(new GraphReport(PART, GraphReport.State.READY, 9, 9, 9, 0, 0, 0, 0)));
            node.reporter().tallies(() -> List.of(new TallyReport(PART, 9, 9, false, 0, new byte[0])));
            node.start();
            for (String role : List.of(HostedParts.GRAPHS, HostedParts.TALLIES)) {
                node.scrubber().register(machine.platform().scope(), HostedParts.folder(role, PART), _ -> {});
            }
        });
        return node;
    }
}
