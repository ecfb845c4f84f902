package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Edges stay for five minutes, and the clocks go wrong by more than that. */
class LeapTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final Settings SETTINGS =
            new Settings(500, 1, null, 10, null).withParts(1, 2).withForgetting(300, 86_400);

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, SETTINGS)).startAll();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void turningRetentionOffAfterALeapKeepsEveryEdgeAlsoIfAllNodesRestartFirst() {
        cluster.grow(3);
        setClocks(20 * MINUTE_MILLIS);
        cluster.world.runFor(20_000);
        setClocks(0);
        cluster.startAll();
        cluster.world.runFor(20_000);
        assertWaitsWithEveryEdge();

        cluster.call("b-1", engine -> engine.privacy().setRetention(0, false));
        cluster.await(status -> status.watermark() > cluster.world.nowMillis() + 15 * MINUTE_MILLIS, 30_000);
        cluster.assertExact();
    }

    @Test
    void retentionCanBeTurnedOffAfterALeapAlsoIfNoSlotIsFree() {
        cluster.grow(3);
        for (int change = 1; change < RetentionPolicy.SLOTS; change++) {
            setRetention(300 + change, false);
        }
        setClocks(20 * MINUTE_MILLIS);
        cluster.world.runFor(20_000);
        assertWaitsWithEveryEdge();
        assertThatThrownBy(() -> setRetention(86_400, true)).hasMessageContaining("`tercet retention 0 --yes`");
        assertThatThrownBy(() -> setRetention(0, false)).hasMessageContainingAll("cleared", "needs confirmation");

        setRetention(0, true);
        cluster.await(status -> status.watermark() > cluster.world.nowMillis() + 15 * MINUTE_MILLIS, 30_000);
        cluster.assertExact();
        // The ages that are left would make edges leave early.
        assertThatThrownBy(() -> setRetention(300, true)).hasMessageContaining("retention is still off");
    }

    @Test
    void retentionCanBeTurnedOnAgainAfterThat() {
        cluster.grow(3);
        for (int change = 1; change < RetentionPolicy.SLOTS; change++) {
            setRetention(300 + change, false);
        }
        setRetention(0, true);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> setRetention(30, true)).hasMessageContaining("give this command again");
        }
        cluster.world.runFor(11_000);
        stopFor(0);
        cluster.world.runFor(15_000);

        setRetention(30, true);
        Privacy.Retention again = cluster.call("b-1", engine -> engine.privacy().retention());
        assertThat(again.eras().getLast().slot())
                .as("the slot of the edges' old ages")
                .isZero();
        long edges = edgesAt(again.since());
        cluster.assertExact();
        assertThat(edgesAt(again.since() + 29_000))
                .as("the edges within their window")
                .isPositive()
                .isEqualTo(edges);
        assertThat(edgesAt(again.since() + 50_000))
                .as("the edges beyond their slack")
                .isZero();
    }

    private long edgesAt(long stamp) {
        cluster.await(status -> status.watermark() >= stamp, 60_000);
        return cluster.call("a-1", engine -> engine.answers().count(Moment.asOf(stamp)))
                .edges();
    }

    @Test
    void aColdStartHoursLaterDeletesNothingUntilAnOperatorAgrees() {
        cluster.grow(3);
        assertThatThrownBy(this::accept).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        stopFor(360 * MINUTE_MILLIS);
        cluster.world.runFor(20_000);
        assertWaitsWithEveryEdge();

        accept();
        assertGoesOnWithoutEdges();
    }

    @Test
    void aRestartOfAllNodesWithClocksThatAreMinutesAheadDeletesNothing() {
        cluster.grow(3);
        stopFor(10 * MINUTE_MILLIS);
        cluster.world.runFor(20_000);
        assertWaitsWithEveryEdge();
    }

    @Test
    void aTrueStopNeedsNobodyIfOneMachineHasKeptRunning() {
        cluster.grow(3);
        cluster.world.machine("c-2").kill();
        cluster.world.machines().stream().filter(Machine::isUp).forEach(Machine::losePower);
        cluster.world.runFor(360 * MINUTE_MILLIS);
        cluster.startAll();
        assertGoesOnWithoutEdges();
    }

    @Test
    void aStopThatNoMachineHasSeenNeedsAnOperator() {
        cluster.grow(3);
        cluster.world.machines().forEach(Machine::losePower);
        cluster.world.runFor(10 * MINUTE_MILLIS);
        cluster.startAll();
        cluster.world.runFor(20_000);
        assertWaitsWithEveryEdge();

        accept();
        assertGoesOnWithoutEdges();
    }

    private void assertWaitsWithEveryEdge() {
        cluster.assertExact();
        Status.Cause cause = cluster.status().heldBackBy().getFirst();
        assertThat(cause.name()).isEqualTo(Status.Cause.LEAP);
        assertThat(cause.remedy()).contains("--accept-leap");
    }

    private void assertGoesOnWithoutEdges() {
        cluster.await(status -> status.state() == Status.State.FRESH, 60_000);
        assertThat(cluster.call("a-1", engine -> engine.answers().count(Moment.LATEST))
                        .edges())
                .isZero();
    }

    private void setRetention(long seconds, boolean confirmed) {
        cluster.call("b-1", engine -> engine.privacy().setRetention(seconds, confirmed));
    }

    private void accept() {
        cluster.call("c-2", engine -> {
            engine.privacy().acceptLeap();
            return true;
        });
    }

    private void stopFor(long millis) {
        cluster.world.machines().forEach(Machine::kill);
        setClocks(millis);
        cluster.startAll();
    }

    private void setClocks(long offsetMillis) {
        cluster.world.machines().forEach(machine -> machine.setClockOffset(offsetMillis));
    }
}
