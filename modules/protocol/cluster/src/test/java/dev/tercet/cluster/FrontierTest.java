package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lanes are trimmed on the strength of {@link Frontier#durable}. */
class FrontierTest {
    private static final List<String> REPLICAS = List.of("a-1", "a-2", "b-1");
    private static final List<Part> PARTS = List.of(new Part(0, 0), new Part(1, 0));
    private static final long AHEAD = 90;
    private static final long BEHIND = 50;

    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES})
    void twoReplicasAtOneSiteAreOneCopy(String role) {
        try (World world = new World(1, Topologies.of(2, 2)).bootAll()) {
            Layout layout = Topologies.layout(List.of(List.of(REPLICAS), List.of(REPLICAS)));
            ClusterRecord record = ClusterRecord.first(1, 0, world.topology(), layout);
            List<Membership> nodes = new ArrayList<>();
            for (String name : REPLICAS) {
                long graph = name.equals("b-1") && role.equals(HostedParts.GRAPHS) ? BEHIND : AHEAD;
                long tally = name.equals("b-1") && role.equals(HostedParts.TALLIES) ? BEHIND : AHEAD;
                nodes.add(start(world.machine(name), record, graph, tally, AHEAD));
            }
            Frontier frontier =
                    new Frontier(nodes.getFirst().state(), nodes.getFirst().peers());

            world.runFor(5_000);
            assertThat(frontier.durable()).isEqualTo(BEHIND);

            world.machine("b-1").kill();
            world.runFor(15_000);
            assertThat(frontier.durable()).isZero();
        }
    }

    /** Site c has no region, so it answers from its shadow's tally while it is cut off. Site b has its own duty's. */
    @ParameterizedTest
    @CsvSource({"b-1, 1, 90", "c-1, 2, 50"})
    void aShadowIsWaitedForOnlyAtASiteThatIsNoHome(String shadow, int site, long finished) {
        try (World world = new World(
                        1, Topologies.withoutLastRegion(Topologies.of(3, 2, Settings.DEFAULT.withEpochs(100, 2))))
                .bootAll()) {
            Layout usual = Topologies.layout(List.of(List.of(List.of("a-1", shadow)), List.of(List.of("b-2"))));
            Plan plan = usual.plan();
            Layout layout = usual.with(new Plan(plan.owners(), plan.homes(), List.of(site, 0), plan.partners()));
            ClusterRecord record = ClusterRecord.first(1, 0, world.topology(), layout);
            Membership node = start(world.machine("a-1"), record, AHEAD, AHEAD, AHEAD);
            start(world.machine("b-2"), record, AHEAD, AHEAD, AHEAD);
            start(world.machine(shadow), record, AHEAD, BEHIND, BEHIND);

            world.runFor(5_000);
            assertThat(new Frontier(node.state(), node.peers()).finished(3_000)).isEqualTo(finished);
        }
    }

    private static Membership start(Machine machine, ClusterRecord record, long graph, long tally, long applied) {
        Membership node = new Membership(machine.platform(), machine.name(), 1, record, Progress.initial(record));
        machine.run(() -> {
            node.reporter()
                    .graphs(() -> PARTS.stream()
                            .map(part ->
                                    new GraphReport(part, GraphReport.State.READY, AHEAD, AHEAD, graph, 0, 0, 0, 0))
                            .toList());
            node.reporter()
                    .tallies(() -> PARTS.stream()
                            .map(part -> new TallyReport(part, applied, tally, false, 0, new byte[0]))
                            .toList());
            node.start();
        });
        return node;
    }
}
