package dev.tercet.http;

import dev.tercet.model.TercetException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A reply's text, which reserves its heap as it grows. Once that is refused, it keeps nothing, and only counts. */
final class ReplyText extends OutputStream {
    /** Small enough for the collector to treat as an ordinary object, and large enough for one write to the socket. */
    private static final int PIECE_BYTES = 256 << 10;

    private final LongConsumer reserveFor;
    private final Runnable release;
    private final List<ByteBuffer> pieces = new ArrayList<>();
    private long length;
    private @Nullable TercetException refusal;

    /** @param reserveFor is told each new length of the text, and fails if there is no room for that */
    ReplyText(LongConsumer reserveFor, Runnable release) {
        this.reserveFor = reserveFor;
        this.release = release;
    }

    @Override
    public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) {
        length += count;
        if (refusal != null) {
            return;
        }
        try {
            reserveFor.accept(length);
        } catch (TercetException noRoom) {
            refusal = noRoom;
            pieces.clear();
            release.run();
            return;
        }
        if (pieces.isEmpty() || pieces.getLast().remaining() < count) {
            pieces.add(ByteBuffer.allocate(Math.max(count, (int) Math.min(PIECE_BYTES, length))));
        }
        pieces.getLast().put(bytes, offset, count);
    }

    long length() {
        return length;
    }

    /** Null if the text is whole. */
    @Nullable
    TercetException refusal() {
        return refusal;
    }

    /** May be called once, at the end. */
    List<ByteBuffer> pieces() {
        pieces.forEach(ByteBuffer::flip);
        return pieces;
    }
}
