package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import org.junit.jupiter.api.Test;

class GentleRepairTest {
    /** The log's 4 MB are at two other sites, and the writer's links carry 2 Mbit/s, far less than is configured. */
    @Test
    void aLogComesHomeOverNarrowLinksWithoutHoldingUpItsWriter() {
        try (Writers writers = new Writers(1, Topologies.of(3, 1))) {
            World world = writers.world;
            writers.rolling = new ReplicatedLog.Rolling(1_800_000, 8 << 20, ReplicatedLog.Placement.AT_HOME);
            Writers.Writer standIn = writers.takeOver("b-1");
            for (long mark = 0; mark < 80; mark++) {
                world.await(standIn.log().append(mark, new byte[50_000]));
            }
            writers.write(standIn, 100, 110);

            Writers.Writer home = writers.takeOver("c-1");
            assertThat(home.log().isRedundant()).isFalse();
            world.starveLink(2, 0, 2);
            world.starveLink(2, 1, 2);
            long worstMillis = 0;
            for (long mark = 200; mark < 320; mark++) {
                long startMillis = world.nowMillis();
                world.await(home.log().append(mark, new byte[1]));
                worstMillis = Math.max(worstMillis, world.nowMillis() - startMillis);
                world.runFor(500);
            }
            assertThat(worstMillis).as("the longest wait for a confirmation").isLessThan(3_000);
            assertThat(home.log().isRedundant()).isTrue();
        }
    }
}
