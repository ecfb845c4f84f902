package dev.tercet.jvm.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A frame a tick is 400 kB/s. */
class BrakeTest {
    private final SimulatedLink link = new SimulatedLink();

    @BeforeEach
    void carryBulk() {
        link.run(5_000, 1);
    }

    @Test
    void aNarrowLinkStaysBusyWithAShortQueue() {
        link.bytesPerMillis = 40;
        link.run(15_000, 1);

        long before = link.deliveredBytes;
        for (int second = 0; second < 120; second++) {
            link.run(1_000, 1);
            assertThat(link.queueMillis()).as("the link's queue").isLessThan(500);
        }
        assertThat(link.deliveredBytes - before).isGreaterThan(120_000 * 38);
    }

    @Test
    void itComesOffOnceTheLinkIsWideAgain() {
        link.bytesPerMillis = 40;
        link.run(20_000, 1);
        link.bytesPerMillis = Long.MAX_VALUE;
        link.run(8_000, 1);

        assertThat(link.sender.brake.isOn()).isFalse();
        assertThat(link.worstOfLast(50)).isEqualTo(SimulatedLink.ONE_WAY_MILLIS);
    }

    @Test
    void lostPacketsDoNotPutItOn() {
        Random random = new Random(1);
        link.frameGapMillis = 40;
        link.run(10_000, 6);
        link.stallMillis = _ -> random.nextInt(500) == 0 ? 3_000 : 0;
        for (int step = 0; step < 200; step++) {
            link.run(100, 6);
            assertThat(link.sender.brake.isOn()).isFalse();
        }
    }

    @Test
    void aWayThatHasBecomeLongerIsNotTakenForAQueueForLong() {
        link.stallMillis = _ -> 1_000;
        link.run(5_000, 1);
        assertThat(link.sender.brake.isOn()).isTrue();

        link.run(40_000, 1);
        assertThat(link.sender.brake.isOn()).isFalse();
    }
}
