package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Both links of site c carry only a fraction of its traffic. */
@Tag("slow")
class NarrowSiteTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS));
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** These links have no brake, so T is stale at times. */
    @Test
    void theWatermarkGoesOnAndTheSiteCatchesUpAfterwards() {
        cluster.startAll();
        SteadyLoad load = new SteadyLoad(cluster);
        world.runFor(20_000);
        world.starveLink(2, 0, 0.2);
        world.starveLink(2, 1, 0.2);
        long oldestMillis = 0;
        for (int second = 0; second < 90; second++) {
            world.runFor(1_000);
            Status status = cluster.status();
            oldestMillis = Math.max(oldestMillis, status.now() - status.watermark());
        }
        world.heal();
        load.finish();
        cluster.awaitWhole();

        load.assertExact();
        assertThat(oldestMillis).as("the age of T").isLessThan(45_000);
    }
}
