package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.HeapBudget.Use;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final long MB = 1 << 20;

    private final HeapBudget heap = new HeapBudget(768 * MB);

    @Test
    void allUsesTogetherLeaveAQuarterOfTheHeap() {
        assertThat(Arrays.stream(Use.values()).mapToLong(this::fill).sum()).isEqualTo(576);
    }

    @Test
    void countingLeavesTheOthersOnlyWhatIsKeptForThemUntilItIsDone() {
        heap.take(Use.COUNTING, 400 * MB);

        assertThat(fill(Use.BATCHES)).isEqualTo(96);
        assertThat(fill(Use.CALLS)).isEqualTo(128);
        assertThat(fill(Use.READS)).isZero();
        heap.take(Use.COUNTING, -400 * MB);
        assertThat(fill(Use.READS)).isEqualTo(304);
    }

    @Test
    void aSmallHeapKeepsMoreThanAQuarterForWhatIsNotAddedUp() {
        HeapBudget small = new HeapBudget(240 * MB);

        assertThat(small.roomFor(Use.BATCHES) + 32 * MB + 40 * MB)
                .as("batches, and what is kept for answers and calls")
                .isEqualTo((240 - 128) * MB);
    }

    private long fill(Use use) {
        long megabytes = 0;
        while (heap.tryTake(use, MB)) {
            megabytes++;
        }
        return megabytes;
    }
}
