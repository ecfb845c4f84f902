package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Fitness;
import dev.tercet.fakes.Topologies;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuickFailoverTest {
    @Test
    void aTakeoverThatKnowsTheTermSavesOneTripOfFour() {
        assertThat(takeoverMillis(2)).isLessThan(takeoverMillis(0) * 4 / 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void aWrongGuessAtTheTermLosesNothing(int guess) {
        assertThat(takeoverMillis(guess)).isLessThan(3_000);
    }

    /** The old writer, whose term is 2, is alive and moves several times a second. */
    @Test
    void theShortcutLosesNothingAtAnyMomentOfAMoveAndLeavesNoLedgerBehind() {
        for (int moment = 0; moment < 12; moment++) {
            try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
                writers.rolling = new ReplicatedLog.Rolling(100, 1 << 20);
                writers.takeOver("b-1");
                Writers.Writer old = writers.takeOver("b-1");
                writers.write(old, 0, 10);
                writers.world.runFor(29L * moment);
                writers.rolling = new ReplicatedLog.Rolling(60_000, 1 << 20);
                writers.guessedTerm = () -> 2;
                CompletableFuture<Writers.Writer> successor = writers.startTakeover("b-2");
                long[] confirmed = {9};
                for (long mark = 10; !successor.isDone(); mark++) {
                    var _ = old.append(mark).thenAccept(record -> confirmed[0] = record.mark());
                    writers.world.runFor(10);
                }
                writers.world.runFor(3_000);

                assertThat(writers.marks(successor.join(), 0)).containsAll(Writers.range(0, confirmed[0] + 1));
                successor.join().log().trimBelow(Long.MAX_VALUE);
                writers.world.runFor(20_000);
                assertThat(writers.world.ledgers()).as("only the open one").isOne();
            }
        }
    }

    @Test
    void theWriterLeavesBookiesOnMachinesThatCrawl() {
        try (Writers writers = new Writers(3, Topologies.of(3, 4))) {
            Writers.Writer writer = writers.takeOver("a-2");
            List<String> others =
                    writers.world.await(writer.append(0)).place().nodes().subList(1, 3);
            others.forEach(node -> writers.world.machine(node).setSlowness(40));
            writers.write(writer, 1, 120);

            assertThat(writers.world.await(writer.append(120)).place().nodes())
                    .hasSize(3)
                    .doesNotContainAnyElementsOf(others);
        }
    }

    /** Each sync is too quick for the general timeout of 1.5 s. */
    @Test
    void andASpareWhoseDiskLags() {
        try (Writers writers = new Writers(3, Topologies.of(3, 3))) {
            Writers.Writer writer = writers.takeOver("a-2");
            String spare = writers.world.await(writer.append(0)).place().nodes().get(1);
            writers.world.machine(spare).disk().slowSyncs(1_200);
            writers.write(writer, 1, 100);

            assertThat(writers.write(writer, 100, 140))
                    .as("virtual milliseconds")
                    .isLessThan(200);
        }
    }

    /** Each sync is too quick even for the shorter timeout at home. */
    @Test
    void butOneOnAMachineThatCountsSlowlyOnlyIfItLags() {
        try (Writers writers = new Writers(3, Topologies.of(3, 3))) {
            Writers.Writer writer = writers.takeOver("a-2");
            String partner = writer.log().partner();
            writers.membership(partner).reporter().fitness(() -> Fitness.SLOW);
            writers.write(writer, 0, 60);
            assertThat(writer.log().partner()).isEqualTo(partner);

            writers.world.machine(partner).disk().slowSyncs(300);
            writers.write(writer, 60, 140);
            assertThat(writer.log().partner()).isNotEqualTo(partner);
        }
    }

    @Test
    void aRollKeepsItsPartnerWhateverTheOtherNodesThereDo() {
        try (Writers writers = new Writers(3, Topologies.of(3, 4))) {
            writers.rolling = new ReplicatedLog.Rolling(1_000, 1 << 20);
            Writers.Writer writer = writers.takeOver("a-3");
            String partner = writer.log().partner();
            writers.world.machine("b-1").kill();
            writers.write(writer, 0, 100);
            assertThat(writer.log().partner()).isEqualTo(partner);
        }
    }

    private static long takeoverMillis(long guess) {
        try (Writers writers = new Writers(2, Topologies.of(3, 2))) {
            writers.takeOver("c-2");
            Writers.Writer old = writers.takeOver("c-2");
            writers.write(old, 0, 100);
            old.machine().losePower();
            writers.world.runFor(1_000);
            writers.guessedTerm = () -> guess;
            long startMillis = writers.world.nowMillis();
            Writers.Writer successor = writers.takeOver("c-1");
            long millis = writers.world.nowMillis() - startMillis;
            assertThat(successor.log().term()).isGreaterThan(old.log().term());
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(0, 100));
            return millis;
        }
    }
}
