package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.GraphReport.State;
import dev.tercet.cluster.Peers;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** T does not wait for a shadow that stands by, so it must take nothing from the home parts on its machines. */
@Tag("slow")
class SparedShadowTest {
    private static final int SITE_B = 1;
    private static final int USUAL_SLOWNESS = 10;
    private static final Tuning CRAMPED = Tuning.from(Draw.random(new Random(1), true));

    @Test
    void aMachineWhoseTwinIsSlowLoadsNoShadow() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).startAll()) {
            World world = cluster.world;
            SteadyLoad load = loadUntilShadowsStandBy(cluster);
            List<State> shadows = statesAt(cluster, "b-1", false);
            assertThat(shadows).contains(State.STORING);

            world.machine("b-2").setSlowness(7 * USUAL_SLOWNESS);
            assertThat(world.runUntil(() -> cluster.count(Counter.SLOW_NODE_HANDOVERS) > 0, 30_000))
                    .isTrue();
            world.runFor(5_000);

            assertThat(statesAt(cluster, "b-1", true)).containsOnly(State.READY);
            assertThat(statesAt(cluster, "b-1", false)).isEqualTo(shadows);

            world.machine("b-2").kill();
            world.runFor(5_000);
            assertThat(statesAt(cluster, "b-1", false)).containsOnly(State.READY);
            load.finish();
            load.assertExact();
        }
    }

    @Test
    void aNodeThatHasOnlyLostARaceKeepsItsShadows() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 6, Settings.DEFAULT.withParts(6, 2))).startAll()) {
            World world = cluster.world;
            SteadyLoad load = loadUntilShadowsStandBy(cluster);
            List<List<State>> shadows = shadowsAtB(cluster);

            world.machine("b-2").setSlowness(4 * USUAL_SLOWNESS);
            assertThat(world.runUntil(() -> cluster.count(Counter.SLOW_NODE_HANDOVERS) > 0, 30_000))
                    .isTrue();
            world.runFor(3_000);

            assertThat(cluster.count(Counter.CRAWLS)).isZero();
            assertThat(shadowsAtB(cluster)).isEqualTo(shadows);
            load.finish();
            load.assertExact();
        }
    }

    @Test
    void aTwinThatHasItsMachineToItselfStaysHotThroughAnySlowness() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 4, Cluster.FEW_SHARDS)).startAll()) {
            World world = cluster.world;
            SteadyLoad load = loadUntilShadowsStandBy(cluster);
            assertThat(statesAt(cluster, "b-3", true)).containsExactly(State.READY);

            world.machine("b-3").setSlowness(10 * USUAL_SLOWNESS);
            for (int second = 0; second < 20; second++) {
                world.runFor(1_000);
                assertThat(statesAt(cluster, "b-3", true)).allMatch(State::isHot);
            }

            assertThat(cluster.node("b-3").roles()).contains("slow");
            load.finish();
            load.assertExact();
        }
    }

    /** The shadow of b-4 wakes on b-1. A leader's share of the cache would be about 140 kB there. */
    @Test
    void aShadowThatWakesLeavesTheCacheToTheHomePart() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 4, Cluster.FEW_SHARDS)).with(CRAMPED)) {
            World world = cluster.world;
            world.machines().forEach(machine -> machine.setMemoryBytes(400_000));
            cluster.startAll().grow(100);
            IntStream.range(0, 3).forEach(_ -> cluster.repeatEveryBatch());
            Part shadow = graphsAt(cluster, "b-1", false).getFirst().part();
            assertThat(statesAt(cluster, "b-1", false)).containsExactly(State.STORING);
            Peers peers = cluster.call("b-1", engine -> engine.membership().peers());
            LongSummaryStatistics memoryBytes = new LongSummaryStatistics();
            world.scope().spawn("gauge", () -> {
                while (true) {
                    peers.graphs(shadow).stream()
                            .filter(graph -> graph.node().equals("b-1"))
                            .forEach(graph -> memoryBytes.accept(graph.report().memoryBytes()));
                    world.scheduler().sleep(100);
                }
            });

            world.machine("b-4").kill();
            cluster.repeatEveryBatch();

            assertThat(statesAt(cluster, "b-1", false)).containsExactly(State.READY);
            assertThat(memoryBytes.getMax()).isBetween(1L, 100_000L);
            cluster.assertExact();
        }
    }

    private static SteadyLoad loadUntilShadowsStandBy(Cluster cluster) {
        cluster.world.machines().forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
        SteadyLoad load = new SteadyLoad(cluster);
        cluster.world.runFor(15_000);
        assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isPositive();
        return load;
    }

    private static List<List<State>> shadowsAtB(Cluster cluster) {
        return cluster.world.machines(SITE_B).stream()
                .map(machine -> statesAt(cluster, machine.name(), false))
                .toList();
    }

    private static List<State> statesAt(Cluster cluster, String node, boolean atHome) {
        return graphsAt(cluster, node, atHome).stream().map(GraphReport::state).toList();
    }

    private static List<GraphReport> graphsAt(Cluster cluster, String node, boolean atHome) {
        var plan = cluster.record().layout().plan();
        return cluster
                .call(node, engine -> engine.membership().peers().report(node).orElseThrow())
                .graphs()
                .stream()
                .filter(graph -> (plan.home(graph.part().duty()) == SITE_B) == atHome)
                .toList();
    }
}
