package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.Part;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** T waits for the further of the two tallies at a part's home. Where graphs race, no one machine may hold both. */
class TwoWaysTest {
    private static final List<String> HOSTS = List.of("a-2", "a-3", "b-2", "b-3", "c-2", "c-3");
    private static final long PAUSE_MILLIS = 1_200;

    @Test
    void aMachineThatStandsStillHoldsNoHomeBack() {
        try (Rig rig = new Rig(1)) {
            rig.world.runFor(6_000);
            long calm = worstLagMillis(rig, "");
            assertThat(worstLagInAnyPause(rig)).as("with one way").isGreaterThan(calm + 200);

            rig.race();
            rig.world.runFor(3_000);
            assertThat(worstLagInAnyPause(rig)).as("with two").isLessThanOrEqualTo(calm + 100);
            assertThat(HOSTS.stream().flatMap(node -> atHome(rig, node).stream()))
                    .noneMatch(TallyReport::follows);
            rig.checkAnswers("a-1", Moment.LATEST);
        }
    }

    private static long worstLagInAnyPause(Rig rig) {
        long worst = 0;
        for (String node : HOSTS) {
            rig.world.machine(node).pause();
            worst = Math.max(worst, worstLagMillis(rig, node));
            rig.world.machine(node).resume();
            rig.world.runFor(8_000);
        }
        return worst;
    }

    private static long worstLagMillis(Rig rig, String paused) {
        long worst = 0;
        for (long millis = 0; millis < PAUSE_MILLIS; millis += 20) {
            rig.world.runFor(20);
            Map<Part, Long> furthest = HOSTS.stream()
                    .filter(node -> !node.equals(paused))
                    .flatMap(node -> atHome(rig, node).stream())
                    .collect(Collectors.toMap(TallyReport::part, TallyReport::applied, Math::max));
            long least = furthest.values().stream().min(Long::compare).orElseThrow();
            worst = Math.max(worst, rig.world.nowMillis() - Rig.EPOCH_MILLIS * least);
        }
        return worst;
    }

    private static List<TallyReport> atHome(Rig rig, String node) {
        return rig.reports(node).stream()
                .filter(report -> report.part().duty() == node.charAt(0) - 'a')
                .toList();
    }
}
