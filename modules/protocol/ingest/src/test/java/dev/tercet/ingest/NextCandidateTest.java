package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All nodes start at once. The first candidate for a lane is held up, but goes on gossiping. */
class NextCandidateTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final String FIRST = "a-2";
    private static final String SECOND = "a-1";

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 2));

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSlowFirstCandidateGetsItsWholeTurn() {
        restartWithTheFirstHeldUpFor(9_000);
        assertThat(leaderWithin(15_000)).isEqualTo(FIRST);
    }

    @Test
    void itsTurnDoesNotPassWhileNoOtherSiteIsWithinReach() {
        restartWithTheFirstHeldUpFor(3_000);
        cluster.world.cutSite(0);
        cluster.world.runFor(12_000);
        cluster.world.heal();
        assertThat(leaderWithin(15_000)).isEqualTo(FIRST);
    }

    @Test
    void aStuckOneIsOvertakenInTime() {
        restartWithTheFirstHeldUpFor(3_600_000);
        assertThat(leaderWithin(13_000)).isEqualTo(SECOND);
    }

    private void restartWithTheFirstHeldUpFor(long millis) {
        cluster.world.machines().forEach(Machine::kill);
        cluster.world.runFor(3_000);
        for (Machine machine : cluster.world.machines()) {
            cluster.intercept = platform -> machine.name().equals(FIRST) ? heldUp(platform, millis) : platform;
            cluster.boot(machine);
        }
    }

    private String leaderWithin(long millis) {
        var peers = cluster.nodes.get(SECOND).membership().peers();
        assertThat(cluster.world.runUntil(() -> LANE.leader(peers).isPresent(), millis))
                .as("the lane has a leader within %d ms", millis)
                .isTrue();
        return LANE.leader(peers).orElseThrow();
    }

    private static Platform heldUp(Platform platform, long millis) {
        Registry registry = new Registry() {
            @Override
            public CompletableFuture<Document> read(String key) {
                if (key.equals(LANE.logKey())) {
                    platform.scheduler().sleep(millis);
                }
                return platform.registry().read(key);
            }

            @Override
            public CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion) {
                return platform.registry().write(key, bytes, expectedVersion);
            }
        };
        return new Platform(
                platform.scheduler(),
                platform.scope(),
                platform.network(),
                registry,
                platform.ledgers(),
                platform.disk(),
                platform.threads(),
                platform.memoryBytes(),
                platform.heap(),
                platform.bytesSent(),
                platform.tuning(),
                platform.counters());
    }
}
