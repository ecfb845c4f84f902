package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The writer a-2 hands its log to a-1, while both append whenever they may. */
class SuccessionTest {
    private static final long STEP_MILLIS = 10;

    enum Trouble {
        SUCCESSOR_DIES,
        PREDECESSOR_DIES,
        THIRD_NODE_TAKES_OVER,
        REPLY_IS_LOST
    }

    @ParameterizedTest
    @EnumSource
    void nothingConfirmedIsLostAtAnyMoment(Trouble trouble) {
        int handovers = 0;
        for (long moment = 0; moment <= 420; moment += 3 * STEP_MILLIS) {
            try (Writers writers = new Writers(3, Topologies.of(3, 3))) {
                Trial trial = new Trial(writers, trouble == Trouble.REPLY_IS_LOST);
                trial.runFor(moment);
                switch (trouble) {
                    case SUCCESSOR_DIES -> writers.world.machine("a-1").losePower();
                    case PREDECESSOR_DIES -> writers.world.machine("a-2").losePower();
                    case THIRD_NODE_TAKES_OVER -> writers.startTakeover("a-3").thenAccept(trial.active::add);
                    case REPLY_IS_LOST -> {}
                }
                trial.runFor(600);
                trial.assertWhole();
                handovers += trial.hasStopped ? 1 : 0;
            }
        }
        assertThat(handovers)
                .as("moments at which the old writer gave its log up")
                .isPositive();
    }

    private static final class Trial {
        final List<Writers.Writer> active = new ArrayList<>();
        boolean hasStopped;
        private final List<Long> confirmed = new ArrayList<>();
        private final Writers writers;
        private long nextMark;

        Trial(Writers writers, boolean losesReply) {
            this.writers = writers;
            Writers.Writer old = writers.takeOver("a-2");
            active.add(old);
            runFor(100);
            writers.guessedTerm = old.log()::term;
            writers.predecessor = Optional.of(_ -> stop(old).filter(_ -> !losesReply));
            writers.startTakeover("a-1").thenAccept(active::add);
            writers.world.runFor(1);
            writers.predecessor = Optional.empty();
        }

        private Optional<ReplicatedLog.Ending> stop(Writers.Writer old) {
            active.remove(old);
            Machine successor = writers.world.machine("a-1");
            successor.platform().scheduler().sleep(60);
            try {
                Optional<ReplicatedLog.Ending> ending = Optional.of(old)
                        .filter(_ -> old.machine().isUp())
                        .map(_ -> old.log().relinquish());
                hasStopped = ending.isPresent();
                return ending;
            } catch (TercetException undrained) {
                return Optional.empty();
            }
        }

        void runFor(long millis) {
            for (long elapsed = 0; elapsed < millis; elapsed += STEP_MILLIS) {
                active.removeIf(writer -> !writer.machine().isUp());
                for (Writers.Writer writer : active) {
                    CompletableFuture<LogRecord> written = writer.append(nextMark++);
                    var _ = written.thenAccept(record -> confirmed.add(record.mark()));
                }
                writers.world.runFor(STEP_MILLIS);
            }
        }

        void assertWhole() {
            writers.world.runFor(2_000);
            assertThat(writers.marks(writers.takeOver("a-3"), 0))
                    .isSorted()
                    .doesNotHaveDuplicates()
                    .containsAll(confirmed);
        }
    }
}
