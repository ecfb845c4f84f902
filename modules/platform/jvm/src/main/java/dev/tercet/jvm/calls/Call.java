package dev.tercet.jvm.calls;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/** One request on the calling side, and what comes back for it. Its methods are for the connection's thread. */
abstract sealed class Call<R> permits SingleReply, Replies {
    final String node;
    final Loop loop;
    final Opening opening;

    private final Class<R> type;
    private final Assembly assembly = new Assembly();
    private @Nullable Calling endpoint;
    private int number;
    private long owedCredit;

    Call(String node, Loop loop, Opening opening, Class<R> type) {
        this.node = node;
        this.loop = loop;
        this.opening = opening;
        this.type = type;
    }

    abstract void onStart();

    abstract void onReply(R reply);

    /** Only the first one counts. */
    abstract void onEnd(TercetException why);

    final void attach(Calling to, int given) {
        endpoint = to;
        number = given;
        onStart();
    }

    void onBytes(Kind kind, int left, ByteBuf bytes) {
        byte[] piece = assembly.add(left, bytes);
        if (piece == null || endpoint == null) {
            return;
        }
        owedCredit += Window.costOf(piece);
        if (owedCredit >= endpoint.windowBytes() / 4) {
            endpoint.outgoing().add(number, Kind.CREDIT, (int) owedCredit);
            owedCredit = 0;
        }
        switch (kind) {
            case PAYLOAD -> assembly.keep(piece);
            case MESSAGE -> decode(assembly.finish(piece));
            case END -> {
                TercetException why = piece.length == 0 ? noReply("the stream has ended") : Ending.decode(piece);
                endpoint.forget(number);
                endpoint = null;
                onEnd(why);
            }
            default -> throw new CorruptedFrameException("a reply cannot be " + kind);
        }
    }

    /** Tells the other end too, unless that has ended the call. */
    final void cancel(TercetException why) {
        if (endpoint != null) {
            endpoint.cancel(number);
            endpoint = null;
        }
        onEnd(why);
    }

    final TercetException noReply(String why) {
        return new TercetException(ErrorCode.NO_REPLY, node + ": " + why);
    }

    private void decode(Wire.Parts message) {
        try {
            onReply(Wire.decode(message, type));
        } catch (TercetException corrupt) {
            cancel(noReply("it sent what is " + corrupt.getMessage()));
        }
    }
}
