package dev.tercet.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A cluster with a window of 15 s changes its pace a minute after the load began. */
class PaceChecksTest {
    private static final long BEGAN_MS = 1_000_000;
    private static final long PACED_MS = BEGAN_MS + 60_000;

    @Test
    void aSmallGraphExplainsNoSlowerPace() throws IOException {
        assertThat(passes(20, 900_000, 100_000)).isTrue();
        assertThat(passes(21, 900_000, 100_000)).isFalse();
    }

    @Test
    void manyEdgesOrALargeHubExplainAPaceThatFitsTheirWork() throws IOException {
        assertThat(passes(240, 1_100_000, 100)).isTrue();
        assertThat(passes(240, 200_000, 140_000)).isTrue();
        assertThat(passes(600, 1_100_000, 140_000)).isFalse();
    }

    private static boolean passes(int slackS, long edges, long hubContacts) throws IOException {
        String published = """
                {"retention_s": 15, "epoch_ms": 250, "parts": 1, "seed": "1", "eras": [
                  {"from": 0, "seconds": 15}, {"from": %d, "seconds": 15, "pace": {"steps": %d, "laps": 1}}]}
                """.formatted(PACED_MS / 250, 2 * slackS);
        PaceChecks checks = new PaceChecks(Timetable.of(History.JSON.readTree(published)), BEGAN_MS);
        checks.note(PACED_MS - 1_000, edges, hubContacts);
        // What piles up under the slow pace is no excuse for it.
        checks.note(PACED_MS + 1_000, 100_000_000, 1_000_000);
        Verdict verdict = new Verdict();
        checks.run(verdict);
        return verdict.broken().isEmpty();
    }
}
