package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedundancyTest {
    private static final String UNAWARE = "b-2 has yet to learn that it is a voter";

    /** Its own report shows no problem yet, and the loss of another voter would end the quorum. */
    @Test
    void aNewVoterCountsOnlyOnceItHasSeenTheRecordThatMadeItOne() {
        try (World world = new World(1, Topologies.of(3, 2)).bootAll()) {
            ClusterRecord before = Founding.record(world.topology(), 1, 0);
            ClusterRecord after = before.with(
                    before.topology().withoutNode("b-1"),
                    before.retired(),
                    before.layout().withReplicas(_ -> List.of("a-1", "b-2")),
                    before.pending());
            world.machine("b-1").kill();
            Membership observer = start(world.machine("a-1"), after, 1);
            Machine successor = world.machine("b-2");
            start(successor, before, 1);
            Redundancy redundancy =
                    new Redundancy(observer.state(), observer.peers(), observer.links(), Tuning.SHIPPED.deadlines());
            world.runFor(10_000);
            assertThat(redundancy.repairs()).contains(UNAWARE);

            successor.boot();
            start(successor, after, 2);
            world.runFor(10_000);
            assertThat(observer.peers().isAlive("b-2")).isTrue();
            assertThat(redundancy.repairs()).doesNotContain(UNAWARE);
        }
    }

    @Test
    void aNodeThatWakesDoesNotVouchForOneThatDiedMeanwhile() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            cluster.awaitWhole();
            Machine sleeper = cluster.world.machine("a-1");
            sleeper.pause();
            cluster.world.runFor(500);
            // Its connections fill up, so only the first news waits for it.
            sleeper.isolate();
            cluster.world.machine("b-2").kill();
            cluster.world.runFor(20_000);

            sleeper.resume();
            cluster.world.runFor(10);
            sleeper.reconnect();
            for (int look = 0; look < 500; look++) {
                assertThat(cluster.status().redundant())
                        .as("after %d looks", look)
                        .isFalse();
                cluster.world.runFor(10);
            }
        }
    }

    private static Membership start(Machine machine, ClusterRecord record, int boot) {
        Membership node = new Membership(machine.platform(), machine.name(), boot, record, Progress.initial(record));
        machine.run(node::start);
        return node;
    }
}
