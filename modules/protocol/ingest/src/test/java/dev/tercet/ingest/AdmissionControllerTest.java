package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.ingest.AdmissionController.State;
import dev.tercet.ingest.ClusterHealth.Stall;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Walks through the controller's table of transitions. */
class AdmissionControllerTest {
    private final World world = new World(1, Topologies.of(2, 1)).bootAll();
    private final Platform platform = world.machine("a-1").platform();
    private final AdmissionController controller = new AdmissionController(platform);

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aFailoverKeepsTheUsualRateUntilTCatchesUpOrLosesGround() {
        assertThat(after(0, 1_000, Stall.NONE)).isEqualTo(State.NORMAL);
        assertThat(after(1, 2_000, Stall.NODE)).isEqualTo(State.FAILOVER);
        assertThat(controller.allowancePerS(1_000, 400_000, false)).isEqualTo(1_250);
        assertThat(after(5, 1_000, Stall.NONE)).isEqualTo(State.NORMAL);
        assertThat(after(3, 4_000, Stall.ROLE)).isEqualTo(State.FAILOVER);
        assertThat(after(5, 3_000, Stall.NONE)).isEqualTo(State.FAILOVER);
        assertThat(after(5, 3_500, Stall.NONE)).isEqualTo(State.NORMAL);
        assertThat(platform.counters().get(Counter.ADMISSION_FAILOVER)).isEqualTo(2);
    }

    @Test
    void anOverloadedNodeAllowsForNoFaultUntilTIsStale() {
        assertThat(after(1, 4_000, Stall.NODE)).isEqualTo(State.FAILOVER);
        controller.noteRefusal();
        assertThat(after(1, 5_000, Stall.NODE)).isEqualTo(State.SHEDDING);
        assertThat(after(1, 6_000, Stall.SITE)).isEqualTo(State.SHEDDING);
        assertThat(after(1, 20_000, Stall.NONE)).isEqualTo(State.SHEDDING);
        assertThat(controller.hasAllowance()).isFalse();
        assertThat(after(1, 21_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
    }

    @Test
    void aStandstillBesideASiteWithNarrowLinksIsBelievedAtOnceButLetsNoFloodIn() {
        controller.noteRefusal();
        assertThat(after(1, 5_000, Stall.ROLE)).isEqualTo(State.SHEDDING);

        controller.setAnotherSiteHemmedIn(true);

        assertThat(after(1, 6_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(1_000, 400_000, false)).isEqualTo(1_250);
    }

    @Test
    void anOutageBeginsWithWhatTheRemainingSitesHadToSpare() {
        assertThat(after(5, 5_000, Stall.SITE)).isEqualTo(State.OUTAGE);
        controller.setSitesLeft(0.8);
        assertThat(controller.unseenPerS(0, 0, 75_000)).as("an idle cluster").isEqualTo(75_000);
        controller.noteBusy(20);
        assertThat(controller.unseenPerS(0, 1_000, 75_000)).isEqualTo(3_000);
        controller.noteBusy(90);
        assertThat(controller.unseenPerS(2_000, 1_000, 75_000)).isEqualTo(2_500);
        controller.setCountsOn(true);
        assertThat(controller.unseenPerS(2_000, 1_000, 75_000)).isInfinite();
    }

    @Test
    void sheddingEndsAPeriodAfterTheLastRefusal() {
        controller.noteRefusal();
        assertThat(after(4, 4_000, Stall.NONE)).isEqualTo(State.SHEDDING);
        assertThat(after(1, 4_000, Stall.NONE)).isEqualTo(State.NORMAL);
    }

    @Test
    void anOutageIsCappedOnceTIsStaleAndTheCapIsHalvedWhileTLosesGround() {
        assertThat(after(5, 5_000, Stall.SITE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(0, 400_000, false)).isInfinite();
        assertThat(after(55, 60_000, Stall.SITE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(0, 400_000, false)).isEqualTo(500_000);
        assertThat(controller.allowancePerS(3_000_000, 400_000, false)).isEqualTo(6_000_000);

        assertThat(after(5, 61_000, Stall.NONE)).isEqualTo(State.CATCHING_UP);
        assertThat(after(5, 62_000, Stall.NONE)).isEqualTo(State.CATCHING_UP);
        assertThat(controller.allowancePerS(0, 400_000, false)).isEqualTo(125_000);
        assertThat(after(1, 63_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(after(5, 5_000, Stall.NONE)).isEqualTo(State.CATCHING_UP);
        assertThat(controller.allowancePerS(0, 400_000, false)).isEqualTo(500_000);
        assertThat(after(1, 1_000, Stall.NONE)).isEqualTo(State.NORMAL);
    }

    @Test
    void aLaneThatWasOverloadedGetsNoMoreInAnOutageThanWasCounted() {
        assertThat(after(60, 60_000, Stall.SITE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(100_000, 400_000, true)).isEqualTo(100_000);
    }

    @Test
    void aSiteThatReturnsWaitsForTUnlessAnotherIsMissingOrItTakesAMinute() {
        controller.noteAbsence();
        assertThat(after(1, 60_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(100_000, 400_000, false)).isZero();
        assertThat(after(1, 61_000, Stall.SITE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(100_000, 400_000, false)).isEqualTo(500_000);
        assertThat(after(60, 121_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(100_000, 400_000, false)).isEqualTo(500_000);
    }

    @Test
    void aNodeThatRestartsWhileAStuckLaneHoldsTSoonTakesItsUsualTraffic() {
        controller.noteAbsence();
        assertThat(after(1, 20_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(after(20, 40_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        assertThat(controller.allowancePerS(100_000, 400_000, false))
                .as("the allowance")
                .isGreaterThanOrEqualTo(100_000);
    }

    @Test
    void aNodeThatRestartsWithAllOthersWaitsWhileTheReplicasStart() {
        controller.noteAbsence();
        for (int second = 0; second < 40; second++) {
            controller.noteStartingReplicas();
            assertThat(after(1, 60_000, Stall.ROLE)).isEqualTo(State.OUTAGE);
        }
        assertThat(controller.allowancePerS(100_000, 400_000, false)).isZero();
    }

    @Test
    void aNodeThatStartsFarBehindCatchesUpUntilOnlyOverloadIsLeft() {
        assertThat(after(0, 60_000, Stall.NONE)).isEqualTo(State.CATCHING_UP);
        assertThat(after(5, 6_000, Stall.NONE)).isEqualTo(State.CATCHING_UP);
        assertThat(after(5, 7_000, Stall.NONE)).isEqualTo(State.NORMAL);
    }

    @Test
    void theBucketKeepsToItsRateAndNeverStopsAltogether() {
        assertThat(admittedPerS(9_000_000, 500_000)).isBetween(450_000L, 550_000L);
        assertThat(admittedPerS(3_000_000, 6_000_000)).isEqualTo(3_000_000);
        assertThat(admittedPerS(9_000_000, 0)).as("a batch in 5 s").isEqualTo(90_000 / 5);
    }

    private State after(int seconds, long lagMillis, Stall stall) {
        world.runFor(seconds * 1_000L);
        controller.observe(lagMillis, stall);
        return controller.state();
    }

    private static long admittedPerS(int offeredPerS, double allowedPerS) {
        TokenBucket bucket = new TokenBucket(3_000, 5_000);
        long admitted = 0;
        for (long nowMillis = 0; nowMillis < 60_000; nowMillis += 10) {
            if (bucket.hasTokens(nowMillis)) {
                bucket.take(nowMillis, offeredPerS / 100, allowedPerS);
                admitted += offeredPerS / 100;
            }
        }
        return admitted / 60;
    }
}
