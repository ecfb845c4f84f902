package dev.tercet.jvm.calls;

import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a connection do: they read frames, answer pings, and note how long the other end has been silent.
 * Only the connection's thread touches it.
 */
abstract sealed class Endpoint extends ByteToMessageDecoder permits Calling, Serving {
    final Loop loop;

    private final Assembly greeting = new Assembly();
    private @Nullable Channel channel;
    private @Nullable Outgoing outgoing;
    private boolean isGreeted;
    private @Nullable String whyClosed;

    private long heardMillis;
    private long askedMillis = nowMillis();

    /** At first, the answer that is awaited is the greeting. */
    private boolean awaitsAnswer = true;

    /** Of the frame whose body is being read. */
    private @Nullable Kind kind;

    private int call;
    private int leftOfPiece;
    private int leftOfBody;

    Endpoint(Loop loop) {
        this.loop = loop;
    }

    abstract void onGreeting(Greeting theirs);

    /** The other end has begun with something else. */
    abstract void onNoGreeting();

    /**
     * Some bytes of a piece, which are valid only during this call.
     *
     * @param left of the piece, these bytes included
     */
    abstract void onBytes(Kind kind, int call, int left, ByteBuf bytes);

    abstract void onValue(Kind kind, int call, int value);

    abstract void onClose(String why);

    abstract void countSent(int bytes);

    /** Runs a few times a second. */
    abstract void tick();

    static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    final Outgoing outgoing() {
        return Objects.requireNonNull(outgoing);
    }

    final boolean isGreeted() {
        return isGreeted;
    }

    /** Null while it is open. */
    final @Nullable String whyClosed() {
        return whyClosed;
    }

    /** Pings the other end if it has been quiet for so long, and returns for how long an answer has been awaited. */
    final long probe(long quietMillis) {
        if (!awaitsAnswer && nowMillis() - heardMillis > quietMillis) {
            awaitsAnswer = true;
            askedMillis = nowMillis();
            outgoing().add(Kind.NO_CALL, Kind.PING, 0);
        }
        return awaitsAnswer ? nowMillis() - askedMillis : 0;
    }

    /** Ends whatever is in flight. */
    final void close(String why) {
        if (whyClosed == null) {
            whyClosed = why;
            loop.remove(this);
            if (channel != null) {
                channel.close();
            }
            onClose(why);
        }
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        outgoing = new Outgoing(channel, this::countSent);
        if (whyClosed != null) {
            channel.close();
        }
    }

    /** Bodies are handed on as they arrive, so only a frame's head is ever gathered from two reads. */
    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        while (whyClosed == null && in.isReadable(kind == null ? Kind.HEAD_BYTES : 1)) {
            if (kind == null) {
                readHead(in);
            }
            if (kind != null) {
                readBody(kind, in);
            }
        }
        if (whyClosed != null) {
            in.skipBytes(in.readableBytes());
        } else if (isGreeted) {
            awaitsAnswer = false;
            heardMillis = nowMillis();
        }
    }

    private void readHead(ByteBuf in) {
        Kind next = Kind.of(in.readByte());
        call = in.readInt();
        int value = in.readInt();
        if (!isGreeted && (next != Kind.GREETING || value > Greeting.MAX_BYTES)) {
            onNoGreeting();
        } else if (next == null || value < 0) {
            throw new CorruptedFrameException("not a frame");
        } else if (next.hasBody) {
            kind = next;
            leftOfPiece = value;
            leftOfBody = Math.min(value, Kind.MAX_BODY_BYTES);
        } else if (next == Kind.PING) {
            // Any frame answers a ping, and pongs must not pile up for a peer that does not read.
            if (!outgoing().has(Kind.NO_CALL)) {
                outgoing().add(Kind.NO_CALL, Kind.PONG, 0);
            }
        } else if (next != Kind.PONG) {
            onValue(next, call, value);
        }
    }

    private void readBody(Kind of, ByteBuf in) {
        ByteBuf bytes = in.readSlice(Math.min(leftOfBody, in.readableBytes()));
        int left = leftOfPiece;
        leftOfPiece -= bytes.readableBytes();
        leftOfBody -= bytes.readableBytes();
        if (leftOfBody == 0) {
            kind = null;
        }
        if (isGreeted) {
            onBytes(of, call, left, bytes);
            return;
        }
        byte[] whole = greeting.add(left, bytes);
        if (whole != null) {
            onGreeting(Wire.decode(whole, Greeting.class));
        }
    }

    /** For {@link #onGreeting}, if the other end is the right one. */
    final void acceptGreeting() {
        isGreeted = true;
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        outgoing().writeSoon();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        close("the connection has closed");
        super.channelInactive(context);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause.toString());
    }
}
