package dev.tercet.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AgreedClockTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void sitesThatAreWrongFromTheStartAreOutvoted() {
        try (Gossipers cluster = new Gossipers(5, 1, Map.of("a-1", -HOUR_MILLIS, "d-1", HOUR_MILLIS))) {
            assertTrueTime(cluster, 3_000);
        }
    }

    @Test
    void aWholeSiteThatStepsMovesNobody() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of())) {
            for (long offsetMillis : List.of(HOUR_MILLIS, -HOUR_MILLIS, 0L)) {
                cluster.world.machines(1).forEach(machine -> machine.setClockOffset(offsetMillis));
                assertTrueTime(cluster, 4_000);
            }
        }
    }

    @Test
    void ofTwoSitesTheOneThatDidNotStepIsBelieved() {
        try (Gossipers cluster = new Gossipers(2, 1, Map.of())) {
            cluster.world.machine("a-1").setClockOffset(-HOUR_MILLIS);
            assertTrueTime(cluster, 5_000);
        }
    }

    @Test
    void aSiteThatIsCutOffKeepsTheTimeWhateverItsClocksDo() {
        try (Gossipers cluster = new Gossipers(3, 2, Map.of())) {
            cluster.world.cutSite(0);
            cluster.world.machines(0).forEach(machine -> machine.setClockOffset(HOUR_MILLIS));
            assertTrueTime(cluster, 8_000);
        }
    }

    @Test
    void aSiteThatRestartsAloneDoesNotClaimToKnowTheTime() {
        try (Gossipers cluster = new Gossipers(3, 1, Map.of())) {
            cluster.world.cutSite(0);
            cluster.world.machine("a-1").setClockOffset(HOUR_MILLIS);
            cluster.boot("a-1");
            cluster.throughout(
                    5_000, () -> assertThat(cluster.at("a-1").clock().isKnown()).isFalse());
            cluster.world.heal();
            cluster.world.runFor(2_000);
            assertTrueTime(cluster, 1_000);
        }
    }

    private static void assertTrueTime(Gossipers cluster, long forMillis) {
        cluster.throughout(
                forMillis,
                () -> cluster.running().forEach(node -> {
                    assertThat(node.clock().isKnown()).as(node.self()).isTrue();
                    assertThat(node.clock().nowMillis() - cluster.world.nowMillis())
                            .as(node.self())
                            .isBetween(-100L, 100L);
                }));
    }
}
