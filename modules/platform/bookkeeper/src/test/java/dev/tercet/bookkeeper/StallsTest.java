package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StallsTest {
    @Test
    void theThirdLongStallInARowIsTooMuch() {
        assertThat(verdicts(LongStream.of(1300, 1300, 1300, 250))).containsExactly(false, false, true, false);
    }

    @Test
    void shortOnesAddUp() {
        assertThat(verdicts(LongStream.generate(() -> 550).limit(12))).endsWith(true);
    }

    @Test
    void aBusyMachineAndAPauseNowAndThenAreNot() {
        assertThat(verdicts(LongStream.range(0, 1000).map(tick -> tick % 40 == 0 ? 60_000 : 330)))
                .containsOnly(false);
    }

    private static List<Boolean> verdicts(LongStream ticksMillis) {
        Stalls stalls = new Stalls();
        return ticksMillis.mapToObj(took -> stalls.areTooMany(250, took)).toList();
    }
}
