package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/** A request's body, with a limit on its size and a minimum speed. It throws unchecked exceptions, so that they are not mistaken for a parser's IOException. */
final class Body extends InputStream {
    static final int CHUNK_BYTES = 16 << 10;
    /** Room for the largest batch as indented JSON. */
    static final long MAX_BYTES = 128 << 20;

    private static final long MIN_BYTES_PER_MS = 32;
    private static final long DISCARD_STALL_MS = 2_000;

    private final Request request;
    private final InputStream in;
    private final long timeoutMs;
    private final long startNanos = System.nanoTime();
    private long limit;
    private long bytes;
    private boolean ended;
    private boolean broken;
    private Runnable stillAllowed = () -> {};

    Body(Request request, long timeoutMs) {
        this.request = request;
        this.in = Request.asInputStream(request);
        this.timeoutMs = timeoutMs;
        this.ended = request.getLength() <= 0 && !request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    }

    /** Reads fail with TOO_LARGE beyond so many bytes. The rest of such a body can still be {@link #discard discarded}. */
    void limitTo(long mostBytes) {
        limit = mostBytes;
    }

    /** A body may take an hour, and its sender may lose the right to send it meanwhile. */
    void checkAfterEachRead(Runnable check) {
        stillAllowed = check;
    }

    /** What the client announced, or -1. */
    long announcedBytes() {
        return request.getLength();
    }

    boolean hasEnded() {
        return ended;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
        return read(into, offset, length, limit);
    }

    private int read(byte[] into, int offset, int length, long most) {
        if (Math.max(bytes, announcedBytes()) > most) {
            throw new TercetException(ErrorCode.TOO_LARGE, "this body holds at most " + most + " bytes");
        }
        if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) > timeoutMs + bytes / MIN_BYTES_PER_MS) {
            throw giveUp(ErrorCode.BAD_REQUEST, "the body came slower than " + MIN_BYTES_PER_MS + " kB/s");
        }
        int count;
        try {
            count = in.read(into, offset, length);
        } catch (IOException | RuntimeException e) {
            throw giveUp(ErrorCode.BAD_REQUEST, "the body stalled or broke off after " + bytes + " bytes");
        }
        ended = count < 0;
        bytes += Math.max(count, 0);
        stillAllowed.run();
        return count;
    }

    /**
     * Reads what is left, because many clients send the whole body before they look for a reply, and would see a reset
     * connection in place of a refusal. Returns whether the connection is fit for another request.
     */
    boolean discard() {
        if (ended || broken) {
            return !broken;
        }
        if (bytes == 0 && request.getHeaders().contains(HttpHeader.EXPECT)) {
            return false;
        }
        request.getConnectionMetaData()
                .getConnection()
                .getEndPoint()
                .setIdleTimeout(Math.min(timeoutMs, DISCARD_STALL_MS));
        try {
            byte[] waste = new byte[CHUNK_BYTES];
            while (!ended) {
                read(waste, 0, waste.length, MAX_BYTES);
            }
            return true;
        } catch (TercetException e) {
            return false;
        }
    }

    /** Frees a half-read network buffer. */
    void release() throws IOException {
        if (bytes > 0 && !ended) {
            in.close();
        }
    }

    private TercetException giveUp(ErrorCode code, String why) {
        broken = true;
        return new TercetException(code, why);
    }
}
