package dev.tercet.jvm.tunnel;

import static dev.tercet.jvm.tunnel.SimulatedLink.ONE_WAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Six frames a tick are 2.5 MB/s, which is what a site sends to its partner at full rate. */
class StripingTest {
    private final SimulatedLink link = new SimulatedLink();

    @Test
    void aCleanLinkKeepsOneStripeAndSendsNothingTwice() {
        link.run(30_000, 60);
        assertThat(link.stripes).isEqualTo(1);
        assertThat(link.resentBytes).isZero();
        assertThat(link.worstOfLast(link.sentFrames() * 3 / 4)).isEqualTo(ONE_WAY_MILLIS);
    }

    @Test
    void connectionsThatEachCarryLittleCarryTheLoadTogether() {
        link.frameGapMillis = 40;
        link.run(10_000, 6);
        assertThat(link.sentFrames() - link.delaysMillis.size()).isLessThan(100);
        assertThat(link.worstOfLast(1_000)).isLessThan(2 * ONE_WAY_MILLIS);
    }

    @Test
    void aLongStallCostsAboutOneRoundTripAndKeepsTheOrder() {
        Random random = new Random(1);
        link.frameGapMillis = 40;
        link.run(10_000, 6);
        link.stallMillis = _ -> random.nextInt(500) == 0 ? 3_000 : 0;
        link.run(20_000, 6);
        link.stallMillis = _ -> 0;
        link.run(5_000, 0);
        assertThat(link.delaysMillis).hasSize(link.sentFrames());
        assertThat(link.worstOfLast(6_000)).isBetween(3 * ONE_WAY_MILLIS, 8 * ONE_WAY_MILLIS);
    }

    @Test
    void aStripeThatSwallowsEverythingIsLeftBehind() {
        link.run(1_000, 1);
        link.stallMillis = stripe -> stripe == 0 ? 1_000_000 : 0;
        link.run(30_000, 1);
        assertThat(link.sentFrames() - link.delaysMillis.size()).isLessThan(10);
    }

    @Test
    void aNarrowLinkIsNotFloodedWithStripesOrDuplicates() {
        link.bytesPerMillis = 100;
        link.run(20_000, 1);
        assertThat(link.stripes)
                .as("one quick step, and one more each ten seconds")
                .isLessThanOrEqualTo(10);
        assertThat(link.resentBytes).isLessThan(link.sentFrames() * Frame.MAX_PAYLOAD_BYTES / 50);
    }

    @Test
    void aProgramThatDoesNotReadHoldsTheSenderBack() {
        link.programReads = false;
        link.run(2_000, 60);
        assertThat(link.sender.isFull()).isTrue();
        assertThat(link.receiver.heldFrames()).isEqualTo(Frame.WINDOW_FRAMES);
        assertThatThrownBy(() -> link.receiver.receive(0, new Frame.Data(Frame.WINDOW_FRAMES, new byte[1])))
                .hasMessageContaining("beyond the window");

        link.programReads = true;
        link.delaysMillis.forEach(_ -> link.receiver.consumed());
        link.run(2_000, 0);
        assertThat(link.delaysMillis).hasSize(link.sentFrames());
    }
}
