package dev.tercet.platform.tuning;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TuningTest {
    @Test
    void everyDrawKeepsTheDeadlinesInOrder() {
        for (int seed = 0; seed < 10_000; seed++) {
            Draw draw = Draw.random(new SplittableRandom(seed), seed % 2 == 0);
            assertThatCode(() -> Tuning.from(draw)).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    @Test
    void deadlinesOutOfOrderAreRefused() {
        Draw tooSlow = new Draw() {
            @Override
            public long within(long shipped, long least, long most) {
                return 100 * most;
            }

            @Override
            public boolean cramped() {
                return false;
            }
        };
        assertThatThrownBy(() -> Tuning.from(tooSlow)).hasMessageContaining("a dead node is noticed before T is late");
    }
}
