package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.Test;

class CopyCostTest {
    private static final long MANY = 1_000_000;

    private final ClosingTuning tuning = Tuning.SHIPPED.closing();
    private final CopyCost cost = new CopyCost(tuning, 4, 0);
    private long nowMillis;

    @Test
    void aSettledGraphIsCopiedAndAYoungOneIsNot() {
        assertThat(isCheap(MANY, 0.9, 10, 0)).isFalse();
        assertThat(isCheap(MANY, 0.1, 10, 0)).isTrue();
        assertThat(isCheap(MANY, 0.9, 10, 0)).isFalse();
    }

    @Test
    void fewEdgesWithManyCreditsAreNot() {
        assertThat(isCheap(MANY, 0.1, 13, 0)).isFalse();
    }

    @Test
    void aQuietDutyIsComputedTwice() {
        assertThat(isCheap(1_000, 0, 0, 0)).isFalse();
    }

    @Test
    void copiesNeedRoomOnTheLinkButDoNotCrowdThemselvesOut() {
        assertThat(isCheap(MANY, 0.1, 10, 0.6)).isFalse();
        assertThat(isCheap(MANY, 0.1, 10, 0.3)).isTrue();
        assertThat(isCheap(MANY, 0.1, 10, 0.6)).isTrue();
        assertThat(isCheap(MANY, 0.1, 10, 0.8)).isFalse();
    }

    private boolean isCheap(long records, double changedShare, long bytesPerRecord, double linkLoad) {
        cost.addRecords(records, (long) (2 * changedShare * records));
        cost.addOutput(bytesPerRecord * records);
        nowMillis += tuning.copyReviewMillis;
        cost.review(nowMillis, linkLoad);
        return cost.isCheap();
    }
}
