package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkersTest {
    @Test
    void aFailureIsThrownOnlyOnceEveryJobHasEnded() {
        AtomicIntegerArray runs = new AtomicIntegerArray(12);
        assertThatThrownBy(() -> new Workers(4).forEach(runs.length(), job -> {
                    LockSupport.parkNanos(job * 2_000_000L);
                    runs.incrementAndGet(job);
                    if (job == 0) {
                        throw new IllegalStateException("planted");
                    }
                }))
                .hasMessage("planted");
        assertThat(IntStream.range(0, runs.length()).map(runs::get)).containsOnly(1);
    }

    /** The caller has no job left to take here, so only its wait for the other thread holds it back. */
    @Test
    void aCallerWhoseOwnJobFailsWaitsForTheOthers() {
        Thread caller = Thread.currentThread();
        Phaser bothBegun = new Phaser(2);
        AtomicBoolean hasOtherEnded = new AtomicBoolean();
        assertThatThrownBy(() -> new Workers(2).forEach(2, _ -> {
                    bothBegun.arriveAndAwaitAdvance();
                    if (caller.equals(Thread.currentThread())) {
                        throw new IllegalStateException("planted");
                    }
                    LockSupport.parkNanos(100_000_000);
                    hasOtherEnded.set(true);
                }))
                .hasMessage("planted");
        assertThat(hasOtherEnded).isTrue();
    }
}
