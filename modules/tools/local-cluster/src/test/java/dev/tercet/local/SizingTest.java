package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SizingTest {
    private final Sizing sizing = new Sizing(32, 128 << 10, 3);

    @Test
    void aLargeMachineGivesLargeHeaps() {
        assertThat(sizing.nodeFlags(256, 352, false, List.of()))
                .contains("-Xms2048m", "-Xmx4096m", "-XX:MaxNewSize=512m", "-XX:-AlwaysPreTouch");
    }

    @Test
    void aNodeThatWarmsUpTouchesAndUsesItsWholeHeap() {
        assertThat(sizing.nodeFlags(256, 352, true, List.of()))
                .contains("-Xms4096m", "-XX:MaxNewSize=1024m", "-XX:+AlwaysPreTouch");
    }

    @Test
    void aSmallMachineStillGivesANodeTheHeapThatItsPartsNeed() {
        assertThat(new Sizing(2, 4 << 10, 10).nodeFlags(256, 700, false, List.of()))
                .contains("-Xmx800m");
    }

    @Test
    void aSmallHeapThatTheUserAsksForKeepsTwoThirdsForOldObjects() {
        for (String flag : List.of("-Xmx512m", "-Xmx524288K", "-Xmx536870912", "-XX:MaxHeapSize=512M")) {
            assertThat(sizing.nodeFlags(256, 352, false, List.of("-Xmx8g", flag, "-Dother=1")))
                    .contains("-Xms256m", "-XX:MaxNewSize=170m");
        }
    }
}
