package dev.tercet.jvm.calls;

import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The end of a connection that has dialled. No request leaves before the right node has greeted, so one that fails
 * before then was certainly not handled.
 */
final class Calling extends Endpoint {
    private static final long QUIET_MILLIS = 1_000;

    private final Peer peer;
    private final long patienceMillis;
    private final Runnable whenSilent;
    private final Map<Integer, Call<?>> calls = new HashMap<>();
    private final Map<Integer, Wire.Parts> unsent = new LinkedHashMap<>();
    private int lastNumber;
    private boolean wasUsed;

    /** @param whenSilent runs if a ping stays unanswered for {@code patienceMillis} */
    Calling(Peer peer, long patienceMillis, Runnable whenSilent) {
        super(peer.loop);
        this.peer = peer;
        this.patienceMillis = patienceMillis;
        this.whenSilent = whenSilent;
    }

    void start(Call<?> call, Wire.Parts request) {
        wasUsed = true;
        do {
            lastNumber++;
        } while (lastNumber == Kind.NO_CALL || calls.containsKey(lastNumber));
        calls.put(lastNumber, call);
        if (isGreeted()) {
            send(lastNumber, request);
        } else {
            unsent.put(lastNumber, request);
        }
        call.attach(this, lastNumber);
    }

    int windowBytes() {
        return peer.windowBytes;
    }

    /** For a call that the other end has ended. */
    void forget(int number) {
        calls.remove(number);
        outgoing().forget(number);
    }

    void cancel(int number) {
        if (calls.remove(number) != null && unsent.remove(number) == null) {
            outgoing().forget(number);
            outgoing().add(number, Kind.CANCEL, 0);
        }
    }

    private void send(int number, Wire.Parts request) {
        outgoing()
                .add(
                        number,
                        Kind.OPEN,
                        Objects.requireNonNull(calls.get(number)).opening.encode());
        outgoing().add(number, request);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        outgoing().add(Kind.NO_CALL, Kind.GREETING, Wire.encode(peer.ownGreeting));
    }

    @Override
    void onGreeting(Greeting theirs) {
        if (theirs.protocol() != Build.PROTOCOL) {
            close("it runs release " + theirs.release() + " of format " + theirs.format() + ", and "
                    + Network.OTHER_FORMAT);
        } else if (!theirs.node().equals(peer.address.name())) {
            // A certificate names only hosts, and several nodes may share one.
            close("a call to " + peer.address.name() + " reached " + theirs.node());
        } else {
            acceptGreeting();
            unsent.forEach(this::send);
            unsent.clear();
        }
    }

    @Override
    void onNoGreeting() {
        close("it speaks another protocol, as releases before format 9 do, and " + Network.OTHER_FORMAT);
    }

    @Override
    void onBytes(Kind kind, int number, int left, ByteBuf bytes) {
        Call<?> call = calls.get(number);
        if (call != null) {
            call.onBytes(kind, left, bytes);
        }
    }

    @Override
    void onValue(Kind kind, int number, int value) {
        throw new CorruptedFrameException("a reply cannot be " + kind);
    }

    @Override
    void onClose(String why) {
        TercetException failure = peer.failure(isGreeted() ? ErrorCode.NO_REPLY : ErrorCode.NOT_READY, why);
        List<Call<?>> failed = List.copyOf(calls.values());
        calls.clear();
        unsent.clear();
        failed.forEach(call -> call.cancel(failure));
    }

    @Override
    void countSent(int bytes) {
        peer.sentBytes.add(bytes);
    }

    /** Only a peer that is being waited for is pinged. */
    @Override
    void tick() {
        boolean isWaitedFor = wasUsed || !calls.isEmpty();
        wasUsed = false;
        if (probe(isWaitedFor ? QUIET_MILLIS : Long.MAX_VALUE) >= patienceMillis) {
            whenSilent.run();
        }
    }
}
