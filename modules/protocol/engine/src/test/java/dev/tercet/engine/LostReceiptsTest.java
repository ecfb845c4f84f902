package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One copy of a lane's receipts is at a site that is lost, and the others on disks that are emptied or damaged. */
@Tag("slow")
class LostReceiptsTest {
    private static final int PRODUCERS = 4;
    private static final Pattern ACCEPT = Pattern.compile("accept-loss (\\w+)/(\\d+)");

    private final Cluster cluster =
            new Cluster(5, Topologies.of(5, 2, Settings.DEFAULT.withParts(1, 1).withEpochs(500, 2))).startAll();
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theLaneTakesNamedBatchesAndIsRedundantOnceThatSiteIsRetired() {
        cluster.awaitWhole();
        saveNamedBatches(0);
        world.runFor(60_000);
        // Late in an epoch, all duties have counted the same ones. Otherwise the loss could rightly not be accepted.
        world.runFor(Math.floorMod(450 - world.nowMillis(), 500));
        int partner = cluster.record().layout().plan().partners().getFirst().getFirst();
        Machine leader = world.machine("a-2");
        world.machines(partner).forEach(Machine::wipe);
        leader.wipe();
        world.machines(0).forEach(spare -> spare.disk().damageLedgers(_ -> true));
        cluster.start(leader);
        world.runFor(30_000);
        assertThat(cluster.count(Counter.RECEIPT_GAPS))
                .as("while the site may return")
                .isZero();

        cluster.operate(operations -> operations.retire(cluster.topology.siteName(partner)));
        world.runFor(15_000);
        // The same disks held the ends of some lanes.
        cluster.status().heldBackBy().stream()
                .flatMap(cause -> ACCEPT.matcher(String.valueOf(cause.remedy())).results())
                .map(lane -> Map.entry(lane.group(1), Integer.valueOf(lane.group(2))))
                .distinct()
                .forEach(lane -> cluster.operate(operations -> operations.acceptLoss(lane.getKey(), lane.getValue())));
        world.runFor(15_000);

        long stamp = saveNamedBatches(1);
        assertThat(cluster.count(Counter.RECEIPT_GAPS)).isPositive();
        cluster.awaitWhole();
        assertThat(cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(stamp)))
                        .edges())
                .isEqualTo(2 * PRODUCERS);
    }

    /** Returns the last stamp. There are enough producers to use both lanes. */
    private long saveNamedBatches(long sequence) {
        long stamp = 0;
        for (int producer = 0; producer < PRODUCERS; producer++) {
            Ingest.Batch batch = new Ingest.Batch(
                    "switch-" + producer, sequence, Edges.wrap(1_900_000 + producer, 1_800_000 + sequence));
            stamp = Math.max(
                    stamp,
                    cluster.call("a-1", engine -> engine.ingest().save(batch)).stamp());
        }
        return stamp;
    }
}
