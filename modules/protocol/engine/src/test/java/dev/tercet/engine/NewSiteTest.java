package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Topology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Site d, which has no region, is added to three others. */
@Tag("slow")
class NewSiteTest {
    private static final int ADDED = 3;

    private final Topology withRegions = Topologies.of(4, 2, Cluster.FEW_SHARDS);
    private final Topology larger = Topologies.withoutLastRegion(withRegions);
    private final Topology founding = Topologies.withoutLastSite(larger);
    private final Cluster cluster = new Cluster(5, larger);
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        world.machines().stream()
                .filter(machine -> machine.site() != ADDED)
                .forEach(machine -> cluster.start(machine, founding));
        world.runFor(8_000);
        cluster.fill(8);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itTakesBatchesAndReplicasAndItsLossCostsNoEdge() {
        cluster.operate(operations -> operations.replan(larger));
        long addedMillis = world.nowMillis();
        cluster.await(
                status -> {
                    assertThat(status.state()).isEqualTo(Status.State.FRESH);
                    return status.watermark() > addedMillis + 20_000;
                },
                60_000);
        join();
        cluster.grow(3);
        cluster.assertExact();

        // With site c gone, site d is the best place for a shadow.
        world.machines(2).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("c"));
        cluster.awaitWhole();
        assertThat(cluster.record().partsOf("d-1")).isNotEmpty();

        cluster.saveOneBatch();
        world.machines(ADDED).forEach(Machine::losePower);
        cluster.sendBatchesTo("a-1");
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("d"));
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    @Test
    void itSurvivesAPowerCutEverywhereBeforeItsLanesAreRead() {
        cluster.operate(operations -> operations.replan(larger));
        cluster.await(_ -> cluster.record().newestRules().sites() > ADDED, 20_000);
        for (Machine machine : world.machines()) {
            if (machine.site() != ADDED) {
                machine.losePower();
                cluster.start(machine, founding);
            }
        }
        world.runFor(8_000);
        join();
        cluster.grow(3);
        cluster.assertExact();
        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void itCannotJoinWhileItsLanesAreNotRead() {
        world.cutSite(2);
        world.runFor(5_000);
        cluster.operate(operations -> operations.replan(larger));
        assertThatThrownBy(() -> cluster.operate(operations -> operations.restore("d")))
                .hasMessageContaining("not being read yet");
        world.heal();
        join();
        cluster.grow(3);
        cluster.assertExact();
    }

    @Test
    void aNewRegionIsRefused() {
        assertThatThrownBy(() -> cluster.operate(operations -> operations.replan(withRegions)))
                .hasMessageContaining("give a new site the prefix \"none\"");
    }

    private void join() {
        world.machines(ADDED).forEach(cluster::start);
        cluster.operate(operations -> operations.restore("d"));
        world.runFor(8_000);
        cluster.awaitWhole();
        cluster.sendBatchesTo("d-1");
    }
}
