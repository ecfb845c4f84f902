package dev.tercet.jvm.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Frames as bytes, big-endian. Each begins with its kind (1 byte) and the length of the rest (2).
 *
 * <pre>
 * 'H'  version (1)   tunnel (16)          stripe (1)   port (2)   site (UTF-8)
 * 'D'  number (8)    payload
 * 'A'  consumed (8)  stripes wanted (1)   frames received (4 for each stripe; it may wrap)
 * </pre>
 */
final class FrameCodec extends ByteToMessageCodec<Frame> {
    private static final int VERSION = 1;
    private static final int HEAD_BYTES = 3;
    private static final int MAX_BODY_BYTES = Long.BYTES + Frame.MAX_PAYLOAD_BYTES;

    FrameCodec() {
        super(Frame.class);
    }

    @Override
    protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
        int start = out.writerIndex();
        switch (frame) {
            case Frame.Hello(UUID tunnel, int stripe, int port, String site) -> {
                out.writeByte('H').writeShort(0).writeByte(VERSION);
                out.writeLong(tunnel.getMostSignificantBits()).writeLong(tunnel.getLeastSignificantBits());
                out.writeByte(stripe).writeShort(port).writeCharSequence(site, StandardCharsets.UTF_8);
            }
            case Frame.Data(long number, byte[] payload) ->
                out.writeByte('D').writeShort(0).writeLong(number).writeBytes(payload);
            case Frame.Ack(long consumed, int stripesWanted, int[] received) -> {
                out.writeByte('A').writeShort(0).writeLong(consumed).writeByte(stripesWanted);
                for (int frames : received) {
                    out.writeInt(frames);
                }
            }
        }
        out.setShort(start + 1, out.writerIndex() - start - HEAD_BYTES);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < HEAD_BYTES) {
            return;
        }
        int kind = in.getByte(in.readerIndex());
        int length = in.getUnsignedShort(in.readerIndex() + 1);
        require(length <= MAX_BODY_BYTES, "it is too long");
        if (in.readableBytes() < HEAD_BYTES + length) {
            return;
        }
        ByteBuf body = in.skipBytes(HEAD_BYTES).readSlice(length);
        out.add(
                switch (kind) {
                    case 'H' -> hello(body);
                    case 'D' -> data(body);
                    case 'A' -> ack(body);
                    default -> throw new CorruptedFrameException("not a frame: its kind is unknown");
                });
    }

    private static Frame hello(ByteBuf body) {
        require(body.readByte() == VERSION, "it is of another version");
        UUID tunnel = new UUID(body.readLong(), body.readLong());
        int stripe = body.readUnsignedByte();
        require(stripe < Frame.MAX_STRIPES, "it names too high a stripe");
        return new Frame.Hello(tunnel, stripe, body.readUnsignedShort(), body.toString(StandardCharsets.UTF_8));
    }

    private static Frame data(ByteBuf body) {
        long number = body.readLong();
        byte[] payload = new byte[body.readableBytes()];
        body.readBytes(payload);
        return new Frame.Data(number, payload);
    }

    private static Frame ack(ByteBuf body) {
        long consumed = body.readLong();
        int stripesWanted = body.readUnsignedByte();
        int[] received = new int[body.readableBytes() / Integer.BYTES];
        require(Math.max(stripesWanted, received.length) <= Frame.MAX_STRIPES, "it names too many stripes");
        for (int stripe = 0; stripe < received.length; stripe++) {
            received[stripe] = body.readInt();
        }
        return new Frame.Ack(consumed, stripesWanted, received);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new CorruptedFrameException("not a frame: " + otherwise);
        }
    }
}
