package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.HeapBudget.Use;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final long MB = 1 << 20;

    private final HeapBudget heap = new HeapBudget(384 * MB);

    @Test
    void allUsesTogetherLeaveAQuarterOfTheHeap() {
        assertThat(Arrays.stream(Use.values()).mapToLong(this::fill).sum()).isEqualTo(288);
    }

    @Test
    void countingLeavesTheOthersOnlyWhatIsKeptForThemUntilItIsDone() {
        heap.take(Use.COUNTING, 200 * MB);

        assertThat(fill(Use.BATCHES)).isEqualTo(48);
        assertThat(fill(Use.CALLS)).isEqualTo(64);
        assertThat(fill(Use.READS)).isZero();
        heap.take(Use.COUNTING, -200 * MB);
        assertThat(fill(Use.READS)).isEqualTo(152);
    }

    private long fill(Use use) {
        long megabytes = 0;
        while (heap.tryTake(use, MB)) {
            megabytes++;
        }
        return megabytes;
    }
}
