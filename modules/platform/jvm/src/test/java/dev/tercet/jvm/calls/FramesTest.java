package dev.tercet.jvm.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FramesTest {
    record Pair(byte[] small, byte[] large) {}

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Integer> counted = new ArrayList<>();
    private final Outgoing outgoing = new Outgoing(channel, counted::add);

    private ByteBuf onlyWrite() {
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).hasSize(1);
        ByteBuf written = channel.readOutbound();
        ByteBuf copy = Unpooled.copiedBuffer(written);
        written.release();
        assertThat(counted).containsExactly(copy.readableBytes());
        return copy;
    }

    @Test
    void framesOfOneMomentLeaveInOneWrite() {
        outgoing.add(7, Kind.OPEN, new Opening("ab", 256).encode());
        outgoing.add(7, Wire.encodeInParts(true));
        outgoing.add(8, Kind.END, new byte[0]);
        outgoing.add(9, Kind.CREDIT, 5);
        outgoing.add(10, Kind.PAYLOAD, new byte[50_000]);
        outgoing.forget(10);
        assertThat(ByteBufUtil.hexDump(onlyWrite()))
                .isEqualTo("4f000000070000000a00000000000001006162" + "450000000800000000" + "430000000900000005"
                        + "4d0000000700000001f5");
    }

    @Test
    void aLargePieceHoldsUpAnotherCallForOneFrame() {
        outgoing.add(1, Kind.PAYLOAD, new byte[100_000]);
        outgoing.add(2, Kind.CANCEL, 0);
        assertThat(Kind.of(onlyWrite().getByte(Kind.HEAD_BYTES + Kind.MAX_BODY_BYTES)))
                .isEqualTo(Kind.CANCEL);
    }

    @Test
    void aLargeArrayIsNeitherCopiedIntoItsMessageNorOutOfIt() {
        Pair sent = new Pair(new byte[] {1}, new byte[5_000]);
        Pair received = Wire.decode(Wire.encodeInParts(sent), Pair.class);
        assertThat(received.small).containsExactly(1);
        assertThat(received.large).isSameAs(sent.large);
    }

    @Test
    void aMessageWithoutItsPayloadIsCorrupt() {
        Wire.Parts parts = Wire.encodeInParts(new Pair(new byte[5_000], new byte[5_000]));
        for (int kept = 0; kept < 2; kept++) {
            Wire.Parts cut = new Wire.Parts(parts.payloads().subList(0, kept), parts.body());
            assertThatThrownBy(() -> Wire.decode(cut, Pair.class)).hasMessageStartingWith("not a valid Pair");
        }
    }

    @Test
    void announcingALargePieceTakesLittleMemory() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        new Assembly().add(Assembly.MAX_MESSAGE_BYTES, Unpooled.EMPTY_BUFFER);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(Assembly.MAX_MESSAGE_BYTES / 8);
    }

    @Test
    void aPieceThatIsTooLargeOrChangesItsSizeIsRefused() {
        Assembly assembly = new Assembly();
        assertThatThrownBy(() -> assembly.add(Assembly.MAX_MESSAGE_BYTES + 1, Unpooled.EMPTY_BUFFER))
                .isInstanceOf(CorruptedFrameException.class);
        assertThat(assembly.add(3, Unpooled.wrappedBuffer(new byte[1]))).isNull();
        assertThatThrownBy(() -> assembly.add(1, Unpooled.wrappedBuffer(new byte[1])))
                .isInstanceOf(CorruptedFrameException.class);
    }
}
