package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An operator's request waits in a paused node, while the same command succeeds at another. */
class LateOrderTest {
    private static final Settings ONE_LANE = Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1);

    @Test
    void aLateRetirementDoesNotUndoTheRestoreThatFollowedIt() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            int seen = version(cluster);
            cluster.world.machines(2).forEach(Machine::wipe);
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.havingSeen(seen).retire("c"));
            int retired = version(cluster);
            cluster.awaitWhole();
            assertThat(version(cluster))
                    .as("the version after the cluster's own changes")
                    .isGreaterThan(retired);
            cluster.operate(operations -> operations.havingSeen(retired).restore("c"));

            assertThatThrownBy(() -> cluster.call("b-1", engine -> {
                        engine.operations().havingSeen(seen).retire("c");
                        return true;
                    }))
                    .hasMessageContaining("an operator has changed the cluster");
            assertThat(cluster.status().sites()).noneMatch(Status.Site::retired);
        }
    }

    @Test
    void aRestoreCallsOffARetirementThatHasNotBeenCarriedOutYet() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            int seen = version(cluster);
            cluster.operate(operations -> operations.havingSeen(seen).restore("c"));

            assertThatThrownBy(() -> cluster.call("b-1", engine -> {
                        engine.operations().havingSeen(seen).retire("c");
                        return true;
                    }))
                    .hasMessageContaining("an operator has changed the cluster");
            assertThat(cluster.status().sites()).noneMatch(Status.Site::retired);
        }
    }

    @Test
    void aSettingOfRetentionCallsOffAnEarlierOneEvenIfItChangesNothing() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            int seen = version(cluster);
            cluster.call("a-1", engine -> engine.privacy().setRetention(0, false, seen));

            assertThatThrownBy(
                            () -> cluster.call("b-1", engine -> engine.privacy().setRetention(20, true, seen)))
                    .hasMessageContaining("an operator has changed the cluster");
            assertThat(cluster.call("b-1", engine -> engine.privacy().retention())
                            .retentionS())
                    .isZero();
        }
    }

    @Test
    void aRevocationIsNotMadeAgainLater() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            int seen = version(cluster);
            cluster.operate(operations -> operations.havingSeen(seen).revoke("switch", true));

            assertThatThrownBy(() -> cluster.call(
                            "b-1",
                            engine -> engine.operations().havingSeen(seen).revoke("switch", true)))
                    .hasMessageContaining("an operator has changed the cluster");
        }
    }

    /** The loss, leap or dispute that it meets now may not be the one that the operator has looked at. */
    @Test
    void aNodeThatHasJustWokenAcceptsNothingOnAnOperatorsBehalf() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("b-1").pause();
            cluster.world.runFor(4_000);
            cluster.world.machine("b-1").resume();

            List<Consumer<Engine>> requests = List.of(
                    engine -> engine.operations().acceptLoss("b", 0),
                    engine -> engine.operations().endDispute(),
                    engine -> engine.privacy().acceptLeap());
            for (Consumer<Engine> request : requests) {
                assertThatThrownBy(() -> cluster.call("b-1", engine -> {
                            request.accept(engine);
                            return true;
                        }))
                        .hasMessageContaining("has been paused");
            }
        }
    }

    private static int version(Cluster cluster) {
        return Objects.requireNonNull(
                cluster.call("a-1", engine -> engine.operations().identity()).version());
    }
}
