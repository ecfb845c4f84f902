package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Workers;
import java.util.Random;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the strands of a pass share. */
class StrandsTest {
    private static final HalfEpoch HALF = HalfEpoch.arrivalsOf(1);
    private static final int HUB_ROW = 24;

    private final Grouping grouping = new Grouping(new Sharding(7, 4), 1, 6, HUB_ROW, 2_000);
    private final Duty duty = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private final Replica replica = new Replica(grouping.sharding(), duty, 0, Samples.SMALL_CACHE);
    private final ShardGroup group = replica.group(grouping, 0);
    private final Hubs hubs = new Hubs(group, HALF, new Rows());

    @AfterEach
    void stop() {
        replica.close();
    }

    /** A node with little memory has one cache for all of a part's shards. */
    @Test
    void thoseWithOneCacheTakeTurns() {
        PageCache cache = replica.shards.getFirst().cache();
        Strands strands = new Strands(group);
        strands.begin(HALF, hubs, Valuation.NONE, Pass.Route.FORWARDED_FIRST, Grouping.USUAL_ROUND_BYTES, 4);
        strands.run(_ -> assertThat(Thread.holdsLock(cache)).isTrue());
    }

    /** A replica that missed one would log other changes than the rest. */
    @Test
    void noLongRowIsMissedWhenSeveralAreNotedAtOnce() {
        int each = 100_000;
        Phaser bothBegun = new Phaser(2);
        new Workers(2).forEach(2, strand -> {
            bothBegun.arriveAndAwaitAdvance();
            for (int row = 1; row <= each; row++) {
                hubs.note(strand * each + row, HUB_ROW + 1);
            }
        });
        hubs.finish();
        assertThat(hubs.gained.size()).isEqualTo(2 * each);
    }
}
