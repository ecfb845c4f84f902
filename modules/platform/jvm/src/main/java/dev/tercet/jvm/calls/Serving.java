package dev.tercet.jvm.calls;

import dev.tercet.model.Build;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The end of a connection that has accepted it. It tells a stranger nothing, and gives it ten seconds to greet. */
final class Serving extends Endpoint {
    private static final int MAX_CALLS = 4096;
    private static final long KEEPALIVE_MILLIS = 10_000;
    /** So heartbeats and acknowledgements never lack room. Their number is limited. */
    private static final int SMALL_REPLY_BYTES = 1 << 10;
    /** All callers that this node does not know count as one peer, so that a new name gains no room. */
    private static final String STRANGERS = "";

    final HostNetwork network;
    RequestRoom.Share share;

    private final Map<Integer, Served> calls = new HashMap<>();
    /** By call, the room that is held for replies which have not left the heap. */
    private final Map<Integer, Long> unsent = new HashMap<>();

    private LongAdder sentBytes = new LongAdder();
    private int windowBytes;

    Serving(Loop loop, HostNetwork network) {
        super(loop);
        this.network = network;
        this.share = network.requestRoom.new Share(STRANGERS);
    }

    boolean isOverfull() {
        return calls.size() > MAX_CALLS;
    }

    boolean isOpen(int number, Served call) {
        return calls.get(number) == call;
    }

    void forget(int number) {
        calls.remove(number);
    }

    /** Returns false, and drops the reply, if this connection has left too much unread. */
    boolean trySend(int number, Wire.Parts reply, Runnable onSent) {
        long bytes =
                reply.bytes() <= SMALL_REPLY_BYTES ? 0 : Math.min(reply.bytes(), network.requestRoom.mostForAReply());
        if (bytes == 0) {
            outgoing().add(number, reply, onSent);
            return true;
        }
        if (!share.tryTake(bytes)) {
            return false;
        }
        unsent.merge(number, bytes, Long::sum);
        outgoing().add(number, reply, () -> {
            release(number, bytes);
            onSent.run();
        });
        return true;
    }

    private void release(int number, long most) {
        unsent.computeIfPresent(number, (_, held) -> {
            share.giveBack(Math.min(held, most));
            return held > most ? held - most : null;
        });
    }

    /** A caller of another protocol is greeted too, so that it can say what is wrong. */
    @Override
    void onGreeting(Greeting theirs) {
        if (windowBytes > 0) {
            throw new CorruptedFrameException("a second greeting");
        }
        if (network.knows(theirs.node())) {
            share = network.requestRoom.new Share(theirs.node());
        }
        sentBytes = network.sentTo(theirs.site());
        windowBytes = Window.between(theirs.site(), network.greeting.site());
        outgoing().add(Kind.NO_CALL, Kind.GREETING, Wire.encode(network.greeting));
        if (theirs.protocol() == Build.PROTOCOL) {
            acceptGreeting();
        }
    }

    @Override
    void onNoGreeting() {
        close("it has not greeted");
    }

    @Override
    void onBytes(Kind kind, int number, int left, ByteBuf bytes) {
        if (kind == Kind.OPEN
                && (left > Opening.MAX_BYTES || calls.size() + outgoing().calls() > 4 * MAX_CALLS)) {
            throw new CorruptedFrameException("a call has too long a name, or too many are unfinished or unread");
        }
        Served call = kind == Kind.OPEN
                ? calls.computeIfAbsent(number, _ -> new Served(this, number, windowBytes))
                : calls.get(number);
        if (call != null) {
            call.onBytes(kind, left, bytes);
        }
    }

    @Override
    void onValue(Kind kind, int number, int value) {
        Served call = calls.get(number);
        if (call != null && kind == Kind.CREDIT) {
            call.credit(value);
        } else if (kind == Kind.CANCEL) {
            outgoing().forget(number);
            release(number, Long.MAX_VALUE);
            forget(number);
            if (call != null) {
                call.cancel();
            }
        }
    }

    @Override
    void onClose(String why) {
        List<Served> cancelled = List.copyOf(calls.values());
        calls.clear();
        unsent.values().forEach(share::giveBack);
        unsent.clear();
        cancelled.forEach(Served::cancel);
    }

    @Override
    void countSent(int bytes) {
        sentBytes.add(bytes);
    }

    @Override
    void tick() {
        long now = nowMillis();
        for (Served call : calls.values()) {
            call.checkTime(now);
        }
        if (probe(KEEPALIVE_MILLIS) > KEEPALIVE_MILLIS) {
            close("it has fallen silent");
        }
    }
}
