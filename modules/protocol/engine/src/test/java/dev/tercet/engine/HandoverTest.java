package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work leaves a node that is slow, or is about to stop. No batch may be refused, which would fail {@link Cluster#grow}. */
@Tag("slow")
class HandoverTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).startAll();
    private final World world = cluster.world;
    private long oldestMillis;
    private long failovers;

    @AfterEach
    void check() {
        try (cluster) {
            cluster.assertExact();
        }
    }

    @Test
    void aSlowMachineIsNamedAndRelievedUntilItHasRecovered() {
        world.runFor(30_000);
        world.machine("b-2").setSlowness(300);
        for (int batch = 0; batch < 100 && !cluster.node("b-2").roles().contains("slow"); batch++) {
            cluster.grow(1);
        }
        cluster.grow(30);

        long work = cluster.node("b-2").work();
        cluster.grow(10);
        assertThat(cluster.node("b-2").work()).isEqualTo(work);
        assertThat(cluster.node("b-2").roles()).contains("slow").noneMatch(role -> role.startsWith("lane"));

        world.machine("b-2").setSlowness(1);
        world.runFor(130_000);
        cluster.grow(10);
        assertThat(cluster.node("b-2").work()).isGreaterThan(work);
        assertThat(cluster.count(Counter.SLOW_NODE_HANDOVERS)).isEqualTo(1);
    }

    @Test
    void aSiteWhoseMachinesAreEquallySlowHandsNothingOver() {
        world.runFor(30_000);
        world.machines(1).forEach(machine -> machine.setSlowness(100));
        cluster.grow(70);

        assertThat(cluster.count(Counter.SLOW_NODE_HANDOVERS)).isZero();
    }

    /** Its neighbour may have to read the graph from disk, so it must first win a race. */
    @ParameterizedTest(name = "with {0} bytes of memory")
    @ValueSource(longs = {100_000_000, 1_000})
    void aSomewhatSlowMachineIsRelievedOnceItsNeighbourHasProvedFaster(long memoryBytes) {
        loadWithASomewhatSlowMachine(memoryBytes);

        assertThat(cluster.count(Counter.GRAPH_RACES)).isPositive();
        assertThat(cluster.count(Counter.SLOW_NODE_HANDOVERS)).isEqualTo(1);
        assertThat(cluster.node("b-2").roles()).as("the roles of the slow node").contains("slow");
        long work = cluster.node("b-1").work();
        cluster.grow(40);

        assertThat(world.nowMillis() - cluster.status().watermark())
                .as("the age of T")
                .isLessThan(15_000);
        assertThat(cluster.node("b-1").work()).as("the work of its team mate").isGreaterThan(work);
    }

    private void loadWithASomewhatSlowMachine(long memoryBytes) {
        cluster.fill(20);
        Machine slow = world.machine("b-2");
        slow.kill();
        slow.setMemoryBytes(memoryBytes);
        cluster.start(slow);
        world.runFor(60_000);
        world.machines().forEach(machine -> machine.setSlowness(20));
        slow.setSlowness(100);
        cluster.grow(80);
    }

    @Test
    void aRollingRestartKeepsTUnderThreeSecondsOld() {
        cluster.grow(10);
        world.scope().spawn("gauge", () -> {
            while (true) {
                world.scheduler().sleep(100);
                cluster.statusIfUp()
                        .ifPresent(status ->
                                oldestMillis = Math.max(oldestMillis, world.nowMillis() - status.watermark()));
            }
        });
        for (Machine machine : world.machines(1)) {
            Engine engine = cluster.call(machine.name(), running -> running);
            var handedOver = machine.start(() -> {
                engine.handOver();
                return true;
            });
            while (!handedOver.isDone()) {
                cluster.grow(1);
            }
            machine.kill();
            long before = cluster.count(Counter.BOOKIE_FAILOVERS);
            cluster.grow(20);
            failovers += cluster.count(Counter.BOOKIE_FAILOVERS) - before;
            cluster.start(machine);
            world.runFor(8_000);
            cluster.awaitWhole();
        }
        assertThat(oldestMillis).isLessThan(3_000);
        assertThat(failovers)
                .as("ledgers that were still on a node when it stopped")
                .isZero();
    }
}
