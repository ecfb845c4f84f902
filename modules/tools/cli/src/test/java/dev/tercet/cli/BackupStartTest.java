package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BackupStartTest {
    private static final long BEGAN = 1_000_000;

    private final List<String> notes = new ArrayList<>();
    private long now = BEGAN;

    @Test
    void aBackupWaitsForATThatIsLateButWithinThePromise() {
        assertThat(choose(Status.State.LAGGING, at -> at - 10_000)).isEqualTo(Moment.atLeast(BEGAN));
        assertThat(notes).isEmpty();
    }

    @Test
    void aBackupAtAFrozenTSaysWhatItMayLack() {
        assertThat(choose(Status.State.FROZEN, _ -> BEGAN - 4_000)).isEqualTo(Moment.LATEST);
        assertThat(notes).singleElement().asString().contains("may lack batches");
    }

    @Test
    void soDoesOneAtATThatHasOnlyJustStopped() {
        assertThat(choose(Status.State.FRESH, _ -> BEGAN - 1_000)).isEqualTo(Moment.LATEST);
        assertThat(notes).singleElement().asString().contains("may lack batches");
    }

    private Moment choose(Status.State state, LongUnaryOperator watermarkAt) {
        return BackupStart.choose(
                () -> new Status(
                        watermarkAt.applyAsLong(now),
                        now,
                        state,
                        "a-1",
                        "a",
                        List.of(),
                        true,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of()),
                () -> now += BackupStart.POLL_MILLIS,
                notes::add);
    }
}
