package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.closing.CopyCost.Link;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.Test;

class CopyCostTest {
    private static final long MANY = 1_000_000;
    private static final double WIDE = 10_000;

    private final ClosingTuning tuning = Tuning.SHIPPED.closing();
    private final CopyCost cost = new CopyCost(tuning, 4, 0);
    private long nowMillis;

    @Test
    void aSettledGraphIsCopiedAndAYoungOneOnlyAsSketches() {
        assertThat(isCheap(MANY, 4, 13, new Link(0, WIDE, false))).isFalse();
        assertThat(isCheap(MANY, 4, 5, new Link(0, WIDE, false))).isTrue();
        assertThat(isCheap(MANY, 4, 13, new Link(0, WIDE, false))).isFalse();
        assertThat(isCheap(MANY, 4, 13, new Link(0, WIDE, true))).isTrue();
    }

    @Test
    void fewEdgesWithManyCreditsAreNot() {
        assertThat(isCheap(MANY, 13, 1, new Link(0, WIDE, true))).isFalse();
    }

    @Test
    void aQuietDutyIsComputedTwice() {
        assertThat(isCheap(1_000, 0, 0, new Link(0, WIDE, true))).isFalse();
    }

    @Test
    void copiesNeedRoomOnTheLinkButDoNotCrowdThemselvesOut() {
        assertThat(isCheap(MANY, 10, 0, new Link(0.6, WIDE, true))).isFalse();
        assertThat(isCheap(MANY, 10, 0, new Link(0.3, WIDE, true))).isTrue();
        assertThat(isCheap(MANY, 10, 0, new Link(0.6, WIDE, true))).isTrue();
        assertThat(isCheap(MANY, 10, 0, new Link(0.8, WIDE, true))).isFalse();
    }

    /** The four parts would send 64 Mbit/s. */
    @Test
    void copiesThatWouldFillAThinLinkNeverBegin() {
        assertThat(isCheap(MANY, 10, 0, new Link(0.1, 100, true))).isFalse();
        assertThat(isCheap(MANY, 10, 0, new Link(0.1, 120, true))).isTrue();
    }

    @Test
    void aLargeLoadIsJudgedSooner() {
        cost.addRecords(MANY);
        cost.review(tuning.copyReviewMillis / 5, new Link(0, WIDE, true));

        assertThat(cost.isCheap()).isTrue();
    }

    private boolean isCheap(long records, long creditBytesPerRecord, long changeBytesPerRecord, Link link) {
        cost.addRecords(records);
        cost.addOutput(creditBytesPerRecord * records, changeBytesPerRecord * records);
        nowMillis += tuning.copyReviewMillis;
        cost.review(nowMillis, link);
        return cost.isCheap();
    }
}
