package dev.tercet.jvm.calls;

import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * What one connection has yet to send. Its calls take turns frame by frame, and whatever is added at the same moment
 * leaves in one write. Only the connection's thread touches it.
 */
final class Outgoing {
    private static final int WRITE_BYTES = 256 << 10;
    private static final int FRAME_BYTES = Kind.HEAD_BYTES + Kind.MAX_BODY_BYTES;
    private static final byte[] NOTHING = {};

    private static final class Piece {
        final Kind kind;
        final byte[] bytes;
        final Runnable onSent;
        int value;

        Piece(Kind kind, byte[] bytes, int value, Runnable onSent) {
            this.kind = kind;
            this.bytes = bytes;
            this.value = value;
            this.onSent = onSent;
        }

        int left() {
            return kind.hasBody ? value : 0;
        }

        int nextBodyBytes() {
            return Math.min(left(), Kind.MAX_BODY_BYTES);
        }

        long wireBytes() {
            return left() + (long) Kind.HEAD_BYTES * Math.max(1, Math.ceilDiv(left(), Kind.MAX_BODY_BYTES));
        }
    }

    private final Channel channel;
    private final IntConsumer countSent;

    /** In the order of their turns. None is empty. */
    private final LinkedHashMap<Integer, Deque<Piece>> byCall = new LinkedHashMap<>();

    private long waitingBytes;
    private boolean isWriteDue;

    Outgoing(Channel channel, IntConsumer countSent) {
        this.channel = channel;
        this.countSent = countSent;
    }

    void add(int call, Kind kind, int value) {
        add(call, new Piece(kind, NOTHING, value, () -> {}));
    }

    void add(int call, Kind kind, byte[] bytes) {
        add(call, new Piece(kind, bytes, bytes.length, () -> {}));
    }

    void add(int call, Wire.Parts message) {
        add(call, message, () -> {});
    }

    /** @param onSent runs once the message has left the heap, and must add nothing */
    void add(int call, Wire.Parts message, Runnable onSent) {
        for (byte[] payload : message.payloads()) {
            add(call, Kind.PAYLOAD, payload);
        }
        add(call, new Piece(Kind.MESSAGE, message.body(), message.body().length, onSent));
    }

    private void add(int call, Piece piece) {
        byCall.computeIfAbsent(call, _ -> new ArrayDeque<>(4)).add(piece);
        waitingBytes += piece.wireBytes();
        writeSoon();
    }

    void markAsBulk() {
        Tunnels.markAsBulk(channel);
    }

    /** How many calls have something to send. */
    int calls() {
        return byCall.size();
    }

    boolean has(int call) {
        return byCall.containsKey(call);
    }

    /** Drops what has not been sent of the call, even in the middle of a piece. */
    void forget(int call) {
        Deque<Piece> pieces = byCall.remove(call);
        if (pieces != null) {
            waitingBytes -= pieces.stream().mapToLong(Piece::wireBytes).sum();
        }
    }

    /** After whatever else the thread has been given to do. */
    void writeSoon() {
        if (!isWriteDue && !byCall.isEmpty()) {
            isWriteDue = true;
            channel.eventLoop().execute(this::write);
        }
    }

    private void write() {
        try {
            while (!byCall.isEmpty() && channel.isWritable()) {
                int size = (int) Math.min(waitingBytes, isNarrow() ? FRAME_BYTES : WRITE_BYTES);
                ByteBuf out = channel.alloc().directBuffer(size, size);
                fill(out);
                countSent.accept(out.readableBytes());
                channel.writeAndFlush(out, channel.voidPromise());
            }
        } catch (OutOfMemoryError noBuffer) {
            channel.pipeline().fireExceptionCaught(noBuffer);
        } finally {
            isWriteDue = false;
        }
    }

    private boolean isNarrow() {
        return channel.config().getWriteBufferHighWaterMark() < FRAME_BYTES;
    }

    private void fill(ByteBuf out) {
        while (!byCall.isEmpty()) {
            Map.Entry<Integer, Deque<Piece>> turn = byCall.firstEntry();
            Deque<Piece> pieces = turn.getValue();
            Piece piece = pieces.getFirst();
            int count = piece.nextBodyBytes();
            if (!out.isWritable(Kind.HEAD_BYTES + count)) {
                return;
            }
            out.writeByte(piece.kind.letter).writeInt(turn.getKey()).writeInt(piece.value);
            out.writeBytes(piece.bytes, piece.bytes.length - piece.left(), count);
            piece.value -= count;
            waitingBytes -= Kind.HEAD_BYTES + count;
            if (piece.left() == 0) {
                pieces.removeFirst().onSent.run();
            }
            if (pieces.isEmpty()) {
                byCall.remove(turn.getKey());
            } else {
                byCall.putLast(turn.getKey(), pieces);
            }
        }
    }
}
