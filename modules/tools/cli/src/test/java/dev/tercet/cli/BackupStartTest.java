package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Headroom;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BackupStartTest {
    private static final long BEGAN = 1_000_000;

    private final List<String> notes = new ArrayList<>();
    private long now = BEGAN;
    private long lastDone;
    private boolean hasLaterBatches = true;

    @Test
    void aBackupWaitsForATThatIsLateButWithinThePromise() {
        assertThat(choose(Status.State.LAGGING, at -> at - 10_000))
                .isEqualTo(new BackupStart(Moment.atLeast(BEGAN), BEGAN));
        assertThat(notes).isEmpty();
    }

    @Test
    void itWaitsForALaterTWhileThatMovesButNotForHours() {
        assertThat(choose(Status.State.LAGGING, at -> at - 60_000).moment()).isEqualTo(Moment.atLeast(BEGAN));
        assertThat(choose(Status.State.LAGGING, at -> at - 900_000).moment()).isEqualTo(Moment.LATEST);
    }

    @Test
    void itWaitsForTheEndOfAnErasureThatHasBeenAcknowledged() {
        lastDone = BEGAN + 100_000;
        assertThat(choose(Status.State.FRESH, at -> at - 500).moment()).isEqualTo(Moment.atLeast(lastDone));
    }

    @Test
    void aBackupAtAFrozenTKnowsWhatItMayLack() {
        assertThat(choose(Status.State.FROZEN, _ -> BEGAN - 4_000)).isEqualTo(new BackupStart(Moment.LATEST, BEGAN));
    }

    @Test
    void soDoesOneAtATThatHasOnlyJustStopped() {
        assertThat(choose(Status.State.FRESH, _ -> BEGAN - 1_000)).isEqualTo(new BackupStart(Moment.LATEST, BEGAN));
    }

    @Test
    void itLacksNothingIfNoLaneHasALaterBatchAndNoErasureIsUnderWay() {
        hasLaterBatches = false;
        assertThat(choose(Status.State.FROZEN, _ -> BEGAN - 4_000).dueStamp()).isEqualTo(BEGAN - 4_000);
        lastDone = BEGAN - 3_000;
        assertThat(choose(Status.State.FROZEN, _ -> BEGAN - 4_000).dueStamp()).isEqualTo(lastDone);
    }

    @Test
    void itWaitsForLanesThatCannotTellYet() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        try (StandIn node = new StandIn(request -> {
            if (!request.startsWith("/v1/batches-after")) {
                return "{'erasures': [], 'lost': []}";
            }
            return asked.incrementAndGet() < 3
                    ? "{'status': 503, 'code': 'not_ready', 'detail': 'no leader'}"
                    : "{'possible': false}";
        })) {
            TercetClient client =
                    TercetClient.of(List.of(node.url()), null, null).withPatience(Duration.ZERO);
            assertThat(new BackupStart(Moment.LATEST, BEGAN).isLaterThan(BEGAN - 4_000, client))
                    .isFalse();
        }
    }

    private BackupStart choose(Status.State state, LongUnaryOperator watermarkAt) {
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
                        List.of(),
                        Headroom.UNKNOWN,
                        null),
                lastDone,
                _ -> hasLaterBatches,
                () -> now += BackupStart.POLL_MILLIS,
                notes::add);
    }
}
