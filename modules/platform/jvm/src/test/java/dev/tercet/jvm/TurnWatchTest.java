package dev.tercet.jvm;

import static dev.tercet.jvm.TurnWatch.LIMIT_MILLIS;
import static dev.tercet.jvm.TurnWatch.PERIOD_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TurnWatchTest {
    private final List<String> halts = new ArrayList<>();
    private final TurnWatch watch = new TurnWatch(halts::add);
    private long nowMillis = 1_000_000;
    private long turnMillis = nowMillis;

    @Test
    void tasksThatStandStillInARunningProcessEndIt() {
        lookFor(LIMIT_MILLIS, PERIOD_MILLIS);
        assertThat(halts).isEmpty();
        lookFor(PERIOD_MILLIS, PERIOD_MILLIS);
        assertThat(halts).singleElement().asString().contains("stood still");
    }

    @Test
    void oneTurnNowAndThenIsEnough() {
        for (int turn = 0; turn < 10; turn++) {
            turnMillis = nowMillis;
            lookFor(LIMIT_MILLIS - PERIOD_MILLIS, PERIOD_MILLIS);
        }
        assertThat(halts).isEmpty();
    }

    @Test
    void aPauseOfAnyLengthIsNoStandstill() {
        lookFor(LIMIT_MILLIS - PERIOD_MILLIS, PERIOD_MILLIS);
        lookFor(100 * LIMIT_MILLIS, 100 * LIMIT_MILLIS);
        lookFor(LIMIT_MILLIS - PERIOD_MILLIS, PERIOD_MILLIS);
        assertThat(halts).isEmpty();
    }

    @Test
    void norIsAHostThatKeepsDelayingTheWatch() {
        for (int minute = 0; minute < 60; minute++) {
            lookFor(58_000, PERIOD_MILLIS);
            lookFor(2_000, 2_000);
        }
        assertThat(halts).isEmpty();
    }

    @Test
    void aNodeWithNoOtherTaskStillTakesTurns() {
        try (HostScheduler scheduler = new HostScheduler(() -> 0);
                TurnWatch _ = TurnWatch.start(scheduler)) {
            long laterMillis = scheduler.monotonicMillis() + PERIOD_MILLIS;
            assertThat(CompletableFuture.runAsync(() -> {
                        while (scheduler.lastTurnMillis() < laterMillis
                                && !scheduler.scope().isClosed()) {
                            LockSupport.parkNanos(10_000_000);
                        }
                    }))
                    .succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private void lookFor(long millis, long gapMillis) {
        for (long passed = 0; passed < millis; passed += gapMillis) {
            nowMillis += gapMillis;
            watch.look(nowMillis, turnMillis);
        }
    }
}
