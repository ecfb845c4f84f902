package dev.tercet.jvm.tunnel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.HexFormat;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());

    @Test
    void framesKeepTheirGoldenBytes() {
        assertGolden(
                new Frame.Hello(new UUID(1, 2), 3, 7000, "oslo"),
                "480018" + "01" + "00000000000000010000000000000002" + "03" + "1b58" + "6f736c6f");
        assertGolden(new Frame.Data(5, new byte[] {10, 11}), "44000a" + "0000000000000005" + "0a0b");
        assertGolden(new Frame.Ack(6, 4, new int[] {7, -1}), "410011" + "0000000000000006" + "04" + "00000007ffffffff");
    }

    @ParameterizedTest
    @ValueSource(strings = {"474554202f", "5a0000", "44000100", "48000102", "410009000000000000000041"})
    void anythingElseIsRejected(String hex) {
        assertThatThrownBy(() -> channel.writeInbound(
                        Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex))))
                .isInstanceOf(DecoderException.class);
    }

    private void assertGolden(Frame frame, String hex) {
        channel.writeOutbound(frame);
        ByteBuf written = channel.readOutbound();
        assertThat(ByteBufUtil.hexDump(written)).isEqualTo(hex);
        while (written.isReadable()) {
            channel.writeInbound(written.readBytes(1));
        }
        written.release();
        assertThat(channel.<Frame>readInbound()).usingRecursiveComparison().isEqualTo(frame);
    }
}
