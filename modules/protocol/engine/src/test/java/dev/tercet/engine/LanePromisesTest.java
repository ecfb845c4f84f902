package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the documents promise about ingest and look-ups, in cases in which no record is lost. */
@Tag("slow")
class LanePromisesTest {
    private static final Settings ONE_LANE = Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1);

    @Test
    void aSavedBatchIsFoundAfterAStopOfThreeHoursAndAFailover() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            long stamp = save(cluster, 1);
            cluster.world.runFor(3_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.runFor(3 * 3_600_000);
            for (int start = 0; start < 2; start++) {
                cluster.startAll().awaitWhole();
                cluster.world.runFor(10_000);
                assertThat(cluster.<Long>call("a-1", engine -> engine.ingest().stampOf("a", "p", 1)))
                        .isEqualTo(stamp);
            }
        }
    }

    /** A long stop is the quick way to make a site forget. Two hours of running do the same. */
    @Test
    void aLookUpDoesNotDenyABatchThatItsSiteHasForgotten() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            save(cluster, 1);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.runFor(100 * 86_400_000L);
            cluster.startAll().awaitWhole();
            cluster.world.runFor(10_000);
            Throwable reply = catchThrowable(
                    () -> cluster.call("a-1", engine -> engine.ingest().stampOf("a", "p", 1)));
            assertThat(String.valueOf(reply)).doesNotContain("has not saved");

            // The next leaders no longer find the receipt in its log.
            for (int start = 0; start < 2; start++) {
                cluster.world.machines().forEach(Machine::losePower);
                cluster.world.runFor(100 * 86_400_000L);
                cluster.startAll().awaitWhole();
                cluster.world.runFor(10_000);
                assertThat(refusalOfLookUp(cluster, "p", 1)).isEqualTo(ErrorCode.HISTORY_GONE);
                assertThat(refusalOfLookUp(cluster, "p", 2)).isEqualTo(ErrorCode.NOT_FOUND);
                assertThat(refusalOfLookUp(cluster, "q", 1)).isEqualTo(ErrorCode.NOT_FOUND);
            }
        }
    }

    @Test
    void aLookUpDeniesAnUnsavedBatchWhoseSequenceIsBelowAForgottenOne() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            save(cluster, 900);
            for (int start = 0; start < 2; start++) {
                cluster.world.machines().forEach(Machine::losePower);
                cluster.world.runFor(100 * 86_400_000L);
                cluster.startAll().awaitWhole();
                cluster.world.runFor(10_000);
            }
            assertThat(refusalOfLookUp(cluster, "p", 17))
                    .as("the look-up of a batch that was never saved")
                    .isEqualTo(ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void aFullLaneTakesBatchesAgainOnceItsLimitHasBeenRaised() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, withBacklogMb(1))).startAll()) {
            cluster.awaitWhole();
            cluster.world.cutSite(2);
            cluster.world.runFor(20_000);
            assertThatThrownBy(() -> {
                        for (int batch = 0; batch < 1_000; batch++) {
                            cluster.saveOneBatch();
                        }
                    })
                    .hasMessage("lane a/0 holds its limit of 1 MB");

            cluster.operate(operations -> operations.replan(cluster.topology.with(withBacklogMb(4_096))));
            cluster.world.runFor(5_000);
            assertThatCode(cluster::saveOneBatch).doesNotThrowAnyException();
        }
    }

    private static ErrorCode refusalOfLookUp(Cluster cluster, String producer, long sequence) {
        return catchThrowableOfType(
                        TercetException.class,
                        () -> cluster.call("b-1", engine -> engine.ingest().stampOf("a", producer, sequence)))
                .code();
    }

    private static Settings withBacklogMb(long backlogMb) {
        return new Settings(500, 1, backlogMb, null, null).withParts(1, 1);
    }

    /** The spare is emptied first, so that the older receipts are only at the leader and behind the dead link. */
    @Test
    void namedBatchesGoOnWhenTheLeaderDiesSomeTimeAfterTheLinkToItsPartner() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            long stamp = save(cluster, 1);
            cluster.world.runFor(10_000);
            cluster.world.machine("a-1").wipe();
            cluster.start(cluster.world.machine("a-1"));
            cluster.world.runFor(8_000);
            cutLinkToPartner(cluster);
            cluster.world.runFor(25_000);
            cluster.world.machine("a-2").losePower();
            cluster.world.runFor(10_000);
            assertThat(save(cluster, 1)).isEqualTo(stamp);
        }
    }

    @Test
    void aLaneGoesOnWhenItsLeaderDiesWithTheLinkToItsPartner() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            long stamp = save(cluster, 1);
            cutLinkToPartner(cluster);
            cluster.world.machine("a-2").losePower();
            cluster.world.runFor(15_000);
            assertThat(cluster.status().state()).isEqualTo(Status.State.FRESH);
            assertThat(save(cluster, 1)).isEqualTo(stamp);
        }
    }

    private static void cutLinkToPartner(Cluster cluster) {
        Status.Buffer lane = cluster.status().buffers().getFirst();
        assertThat(lane.node()).isEqualTo("a-2");
        cluster.world.cutLink(0, cluster.world.machine(lane.partner()).site());
    }

    @Test
    void aTallyThatIsStillEmptyAfterARetirementIsNotDecadesBehind() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machines(3).forEach(Machine::losePower);
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("d"));
            for (int look = 0; look < 100; look++) {
                assertThat(cluster.status().nodes()).allMatch(node -> node.lagMs() < 3_600_000);
                cluster.world.runFor(100);
            }
        }
    }

    /** What is not counted during the outage has to be counted after a retirement, before T can be fresh. */
    @Test
    void theOthersCountOnWhileTheSiteThatSealsARetiredSitesLanesIsDown() {
        try (Cluster cluster = new Cluster(5, Topologies.of(5, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machines(4).forEach(Machine::losePower);
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("e"));
            cluster.awaitWhole();

            cluster.world.machine(cluster.status().buffers().getLast().node()).losePower();
            cluster.world.runFor(40_000);
            Status status = cluster.status();
            assertThat(status.now() - status.sites().getFirst().counted()).isLessThan(15_000);
        }
    }

    /** The lane's only other copy is at its partner, which has restarted and so cannot vouch for the end. */
    @Test
    void answersComeAfterARestartThatASiteOfOneNodeMisses() {
        try (Cluster cluster = new Cluster(5, Topologies.of(5, 1, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            cluster.awaitWhole();
            cluster.grow(1);
            cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(cluster.lastStamp())));
            cluster.world.runFor(15_000);
            cluster.world.machines().forEach(Machine::kill);
            for (int site = 0; site < 4; site++) {
                cluster.world.machines(site).forEach(cluster::start);
            }
            cluster.world.runFor(30_000);
            boolean hasAnswered = cluster.answersExactlyIfAtAll("a-1", Moment.LATEST);

            cluster.world.machines(4).forEach(cluster::start);
            cluster.awaitWhole();
            cluster.assertExact();
            assertThat(hasAnswered).as("an answer without site e").isTrue();
        }
    }

    /** T then stands at the last seal of the lost site's lane, which its partner does not know to have been confirmed. */
    @Test
    void theyAlsoComeUnderTrafficIfTheSiteWasLostFirst() {
        for (int moment = 0; moment < 3; moment++) {
            try (Cluster cluster = new Cluster(5, Topologies.of(5, 1, Settings.DEFAULT.withParts(1, 1))).startAll()) {
                cluster.awaitWhole();
                cluster.grow(5 + moment);
                cluster.world.machines(4).forEach(Machine::losePower);
                cluster.world.runFor(1_000L * moment);
                cluster.world.machines().forEach(Machine::losePower);
                for (int site = 0; site < 4; site++) {
                    cluster.world.machines(site).forEach(cluster::start);
                }
                cluster.world.runFor(20_000);
                assertThat(cluster.answersExactlyIfAtAll("a-1", Moment.LATEST))
                        .as("an answer at moment %d", moment)
                        .isTrue();

                cluster.world.machines(4).forEach(cluster::start);
                cluster.awaitWhole();
                cluster.assertExact();
            }
        }
    }

    @Test
    void receiptsRegainTheirThirdCopyAfterARestart() {
        try (Cluster cluster = new Cluster(
                        5, Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1)))
                .startAll()) {
            cluster.awaitWhole();
            Machine spare = cluster.world.machine("a-1");
            spare.kill();
            cluster.world.runFor(5_000);
            Ingest.Batch batch = new Ingest.Batch("p", 1, Edges.wrap(1_900_000, 1_800_001));
            long stamp =
                    cluster.call("a-2", engine -> engine.ingest().save(batch)).stamp();
            cluster.world.runFor(5_000);
            cluster.start(spare);
            cluster.world.runFor(5_000);
            cluster.awaitWhole();

            Status.Buffer lane = cluster.status().buffers().getFirst();
            assertThat(lane.node()).isEqualTo("a-2");
            cluster.world.machine(lane.node()).kill();
            cluster.world.machine(lane.partner()).kill();
            cluster.world.runFor(8_000);
            assertThat(save(cluster, 1)).as("the stamp of a resend").isEqualTo(stamp);
        }
    }

    /** The site that stands in keeps the receipts on its two nodes and at its own partner. All three die after the return. */
    @Test
    void receiptsComeHomeFromTheSiteThatStoodIn() {
        try (Cluster cluster = new Cluster(5, Topologies.of(5, 2, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            long stamp = save(cluster, 1);
            cluster.world.runFor(5_000);
            cluster.world.machines(0).forEach(Machine::kill);
            cluster.world.runFor(45_000);
            Status.Buffer away = cluster.call(
                            "c-1", engine -> engine.operations().status())
                    .buffers()
                    .getFirst();
            cluster.world.machines(0).forEach(cluster::start);
            cluster.world.runFor(8_000);
            cluster.awaitWhole();

            cluster.world.machines(cluster.world.machine(away.node()).site()).forEach(Machine::kill);
            cluster.world.machine(away.partner()).kill();
            cluster.world.runFor(5_000);
            cluster.world.machine("a-2").kill();
            cluster.world.runFor(10_000);
            assertThat(save(cluster, 1)).as("the stamp of a resend").isEqualTo(stamp);
            assertThat(cluster.<Long>call("a-1", engine -> engine.ingest().stampOf("a", "p", 1)))
                    .isEqualTo(stamp);
            assertThatThrownBy(
                            () -> cluster.call("a-1", engine -> engine.ingest().stampOf("a", "p", 2)))
                    .hasMessageContaining("has not saved");
        }
    }

    private static long save(Cluster cluster, long sequence) {
        Ingest.Batch batch = new Ingest.Batch("p", sequence, Edges.wrap(1_900_000, 1_800_000 + sequence));
        return cluster.call("a-1", engine -> engine.ingest().save(batch)).stamp();
    }
}
