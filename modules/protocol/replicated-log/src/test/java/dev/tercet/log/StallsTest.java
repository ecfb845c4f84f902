package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class StallsTest {
    /** The machine seems well, and no stall of the partner is long enough for a failover. */
    @ParameterizedTest(name = "copy {0}")
    @ValueSource(ints = {0, 1, 2})
    void aBookieThatStallsNowAndThenIsLeftForGood(int copy) {
        try (Writers writers = new Writers(3, Topologies.of(3, 4))) {
            Writers.Writer writer = writers.takeOver("a-2");
            String sick = writers.world.await(writer.append(0)).place().nodes().get(copy);
            List<Long> slowestMillis = stallNowAndThen(writers, writer, List.of(sick), new ArrayList<>());

            assertThat(slowestMillis.getFirst()).as("virtual milliseconds").isGreaterThan(500);
            assertThat(slowestMillis.subList(8, 20)).as("virtual milliseconds").allMatch(millis -> millis < 300);
            assertThat(writers.marks(writer, 0)).isEqualTo(Writers.range(0, 20 * 300 + 1));
        }
    }

    /** So it looks behind a lossy link. */
    @Test
    void aLogMovesOnlyOnceIfAllOfItsPartnersStall() {
        try (Writers writers = new Writers(3, Topologies.of(3, 4))) {
            Writers.Writer writer = writers.takeOver("a-2");
            List<String> partners = new ArrayList<>();
            stallNowAndThen(writers, writer, List.of("b-1", "b-2", "b-3", "b-4"), partners);

            assertThat(partners.stream().distinct()).hasSize(2);
            assertThat(partners.subList(8, 20)).containsOnly(partners.getLast());
        }
    }

    @Test
    void aSiteOfTwoNodesKeepsASpareThatStallsNowAndThen() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            stallNowAndThen(writers, writer, List.of("a-1"), new ArrayList<>());
            writers.world.runFor(25_000);

            assertThat(writers.world.await(writer.append(10_000)).place().nodes())
                    .contains("a-1", "a-2");
        }
    }

    /** Twenty spans of 15 s each begin with a stall of about a second. Returns the slowest confirmation of each. */
    private static List<Long> stallNowAndThen(
            Writers writers, Writers.Writer writer, List<String> sick, List<String> partners) {
        List<Long> slowestMillis = new ArrayList<>();
        for (long mark = 1; slowestMillis.size() < 20; mark += 300) {
            sick.forEach(node -> writers.world.machine(node).disk().slowSyncs(1_200));
            long stalledMillis = writers.write(writer, mark, mark + 6);
            sick.forEach(node -> writers.world.machine(node).disk().heal());
            slowestMillis.add(Math.max(stalledMillis, writers.write(writer, mark + 6, mark + 300)));
            partners.add(writer.log().partner());
        }
        return slowestMillis;
    }
}
