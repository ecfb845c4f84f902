package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
}
