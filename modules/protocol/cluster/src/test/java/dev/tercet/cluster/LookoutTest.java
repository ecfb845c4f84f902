package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Site a is so large that a-8 and a-9 never call each other. */
class LookoutTest {
    private final Gossipers cluster = new Gossipers(2, 9, Map.of());
    private final World world = cluster.world;
    private final Machine victim = world.machine("a-9");

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void everybodyKnowsOfAKillWithinHalfASecond() {
        victim.kill();
        world.runFor(500);
        cluster.throughout(3_000, this::assertDead);
    }

    @Test
    void andOfALossOfPowerWithinASecond() {
        victim.losePower();
        world.runFor(900);
        cluster.throughout(3_000, this::assertDead);
    }

    @Test
    void aShortStallIsNoDeath() {
        victim.pause();
        cluster.throughout(300, this::assertAlive);
        victim.resume();
        cluster.throughout(2_000, this::assertAlive);
    }

    @Test
    void aNodeThatKeepsPausingIsGivenUpOnlyOnce() {
        victim.pause();
        world.runFor(900);
        assertThat(cluster.at("a-1").peers().isAlive("a-9")).isFalse();
        victim.resume();
        world.runFor(3_000);
        for (int pause = 0; pause < 5; pause++) {
            victim.pause();
            cluster.throughout(
                    900,
                    () -> assertThat(cluster.at("a-1").peers().isAlive("a-9")).isTrue());
            victim.resume();
            world.runFor(2_000);
        }
        assertAlive();
    }

    @Test
    void aLeaderThatWakesFromAPauseTakesNobodyWithIt() {
        world.machine("a-1").pause();
        world.runFor(1_700);
        world.machine("a-1").resume();
        cluster.throughout(
                3_000,
                () -> assertThat(cluster.at("a-8").peers().liveNodes(0))
                        .contains("a-2", "a-3", "a-4", "a-5", "a-6", "a-7", "a-9"));
    }

    private void assertDead() {
        assertThat(cluster.running()).noneMatch(node -> node.peers().isAlive("a-9"));
    }

    private void assertAlive() {
        assertThat(cluster.running()).allMatch(node -> node.peers().isAlive("a-9"));
    }
}
