package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Operations;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.Test;

class MissingVotersTest {
    private static final Settings ONE_PART = Settings.DEFAULT.withParts(1, 1);

    @Test
    void statusNamesTheVotersThatAQuorumLacks() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("b-1").kill();
            cluster.world.machine("c-1").kill();
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy()).anySatisfy(cause -> {
                assertThat(cause.kind()).isEqualTo("quorum");
                assertThat(cause.detail()).endsWith("b-1, c-1");
                assertThat(cause.remedy()).startsWith("start them");
            });

            cluster.start(cluster.world.machine("b-1"));
            cluster.start(cluster.world.machine("c-1"));
            cluster.awaitWhole();
        }
    }

    /** The other nodes relay gossip, so every voter is seen to be up. */
    @Test
    void statusNamesTheQuorumIfTheVotersCannotReachEachOther() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("c-1").kill();
            cluster.world.machine("a-1").lose(cluster.world.machine("b-1"));
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy()).anySatisfy(cause -> {
                assertThat(cause.kind()).isEqualTo("quorum");
                assertThat(cause.detail()).startsWith("enough voters are up");
                assertThat(cause.remedy()).startsWith("mend the network between a-1, b-1, c-1, or start c-1");
            });

            cluster.world.machine("a-1").reconnect();
            cluster.start(cluster.world.machine("c-1"));
            cluster.awaitWhole();
        }
    }

    @Test
    void aLiveSiteIsNotRetiredWhileItsVoteIsNeeded() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("c-1").kill();
            cluster.world.runFor(15_000);
            assertThatThrownBy(() -> cluster.operate(operations -> operations.retire("d")))
                    .hasMessageContaining("start or remove c-1");

            cluster.start(cluster.world.machine("c-1"));
            cluster.awaitWhole();
            cluster.operate(operations -> operations.retire("d"));
            cluster.awaitWhole();
        }
    }

    @Test
    void statusNamesAVoterThatDiesBeforeARetirementIsThrough() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("c-1").kill();
            cluster.operate(operations -> operations.retire("d"));
            cluster.world.machines(3).forEach(machine -> machine.kill());
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy()).anySatisfy(cause -> {
                assertThat(cause.kind()).isEqualTo("quorum");
                assertThat(cause.detail()).endsWith("c-1");
            });

            cluster.start(cluster.world.machine("c-1"));
            cluster.awaitWhole();
        }
    }

    @Test
    void aRestoredSiteHasNoSeatUntilItHasJoined() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machines(3).forEach(machine -> machine.kill());
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("d"));
            cluster.awaitWhole();
            cluster.operate(operations -> operations.restore("d"));
            cluster.world.runFor(2_000);
            assertThat(cluster.record().isMajority(site -> site < 2)).isTrue();

            cluster.start(cluster.world.machine("d-1"));
            cluster.await(_ -> !cluster.record().isMajority(site -> site < 2), 60_000);
        }
    }

    @Test
    void statusDoesNotAskForTheVoterOfARestoredSiteThatHasNotJoined() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machines(3).forEach(machine -> machine.kill());
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("d"));
            cluster.awaitWhole();
            cluster.operate(operations -> operations.restore("d"));
            cluster.world.runFor(2_000);
            cluster.world.machine("b-1").kill();
            cluster.world.machine("c-1").kill();
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .filteredOn(cause -> cause.kind().equals("quorum"))
                    .singleElement()
                    .satisfies(cause -> assertThat(cause.detail()).endsWith("without b-1, c-1"));
        }
    }

    @Test
    void statusNamesAVoterThatDiesWhileARestoredSiteStillHasItsLanes() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machine("c-1").kill();
            // Neither order is waited for, since the lanes would move meanwhile.
            Operations operations = cluster.call("a-1", Engine::operations);
            order(cluster, () -> operations.retire("d"));
            cluster.await(status -> status.sites().get(3).retired(), 10_000);
            order(cluster, () -> operations.restore("d"));
            cluster.await(status -> !status.sites().get(3).retired(), 10_000);
            cluster.world.machines(3).forEach(machine -> machine.kill());
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .filteredOn(cause -> cause.kind().equals("quorum"))
                    .singleElement()
                    .satisfies(cause -> assertThat(cause.detail()).endsWith("without c-1"));
        }
    }

    @Test
    void oneOfThreeRemainingVotersCanBeRemoved() {
        try (Cluster cluster = new Cluster(5, Topologies.of(4, 2, ONE_PART)).startAll()) {
            cluster.awaitWhole();
            cluster.world.machines(3).forEach(machine -> machine.kill());
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("d"));
            cluster.awaitWhole();
            cluster.remove(cluster.world.machine("c-1"));
            cluster.await(_ -> cluster.record().topology().node("c-1").isEmpty(), 120_000);
        }
    }

    private static void order(Cluster cluster, Runnable order) {
        var _ = cluster.world.machine("a-1").start(() -> {
            order.run();
            return true;
        });
    }
}
