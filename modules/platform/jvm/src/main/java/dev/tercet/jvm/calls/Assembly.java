package dev.tercet.jvm.calls;

import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins what arrives for one call into pieces, and those into messages. A payload of usual size is copied only once. */
final class Assembly {
    static final int MAX_MESSAGE_BYTES = 256 << 20;

    /** A larger piece gets its memory as it arrives, so that announcing one holds little. */
    private static final int FIRST_BYTES = 2 << 20;

    private final List<byte[]> payloads = new ArrayList<>(0);
    private long messageBytes;
    private byte @Nullable [] piece;
    private int size;
    private int filled;

    /**
     * Returns the piece if these bytes complete it.
     *
     * @param left of the piece, these bytes included
     */
    byte @Nullable [] add(int left, ByteBuf bytes) {
        if (piece == null ? messageBytes + left > MAX_MESSAGE_BYTES : left != size - filled) {
            throw new CorruptedFrameException("a piece has the wrong size");
        }
        byte[] target = piece == null ? new byte[Math.min(left, FIRST_BYTES)] : piece;
        int count = bytes.readableBytes();
        size = filled + left;
        if (filled + count > target.length) {
            target = Arrays.copyOf(target, Math.min(size, 4 * target.length));
        }
        bytes.readBytes(target, filled, count);
        boolean isWhole = count == left;
        piece = isWhole ? null : target;
        filled = isWhole ? 0 : filled + count;
        return isWhole ? target : null;
    }

    boolean isBetweenPieces() {
        return piece == null;
    }

    void keep(byte[] payload) {
        payloads.add(payload);
        messageBytes += payload.length;
    }

    Wire.Parts finish(byte[] body) {
        Wire.Parts parts = new Wire.Parts(List.copyOf(payloads), body);
        payloads.clear();
        messageBytes = 0;
        return parts;
    }
}
