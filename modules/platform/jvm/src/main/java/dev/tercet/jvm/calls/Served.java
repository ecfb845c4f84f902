package dev.tercet.jvm.calls;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request on the serving side: its task, and the way back to the caller. */
final class Served {
    private static final Logger LOG = LoggerFactory.getLogger(Served.class);

    /** A stream's task goes on only while less than this of what it has sent is still on the heap. */
    private static final int QUEUED_BYTES = 256 << 10;

    private final Serving endpoint;
    private final int number;
    private final Scheduler scheduler;
    private final Caller caller = new Caller();
    private final AtomicLong credit;
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile CompletableFuture<Void> room = CompletableFuture.completedFuture(null);

    // Only the connection's thread touches these.
    private final Assembly assembly = new Assembly();
    private final long openedMillis = Endpoint.nowMillis();
    private @Nullable Opening opening;
    private @Nullable Scope streamScope;
    private @Nullable Scope taskScope;
    private boolean hasBegun;
    private long heldBytes;

    /** That of a plain call, which leaves together with its end. */
    private Wire.@Nullable Parts onlyReply;

    Served(Serving endpoint, int number, int windowBytes) {
        this.endpoint = endpoint;
        this.number = number;
        this.scheduler = endpoint.network.scheduler;
        this.credit = new AtomicLong(windowBytes);
    }

    void onBytes(Kind kind, int left, ByteBuf bytes) {
        if (opening != null && !hasBegun && assembly.isBetweenPieces()) {
            if (!endpoint.share.tryTake(left)) {
                end(new TercetException(ErrorCode.NOT_READY, "there is no room for the request now"));
                return;
            }
            heldBytes += left;
        }
        byte[] piece = assembly.add(left, bytes);
        if (piece == null) {
            return;
        }
        if (opening == null) {
            opening = Opening.decode(piece);
        } else if (kind == Kind.PAYLOAD && !hasBegun) {
            assembly.keep(piece);
        } else if (kind == Kind.MESSAGE && !hasBegun) {
            hasBegun = true;
            try {
                begin(endpoint.network.handlerOf(opening.name()), assembly.finish(piece));
            } catch (TercetException refusal) {
                end(refusal);
            }
        } else {
            throw new CorruptedFrameException("a request cannot go on with " + kind);
        }
    }

    void credit(int bytes) {
        credit.addAndGet(bytes);
        room.complete(null);
    }

    void checkTime(long nowMillis) {
        if (opening != null && nowMillis - openedMillis > opening.timeoutMillis()) {
            caller.leave();
        }
    }

    void cancel() {
        caller.leave();
        if (streamScope != null) {
            streamScope.close();
        }
        // A plain call's handler runs on with its request. In a closed scope it ends now, or never starts.
        if (taskScope == null || taskScope.isClosed()) {
            giveRoomBack();
        }
    }

    private void giveRoomBack() {
        endpoint.share.giveBack(heldBytes);
        heldBytes = 0;
    }

    private <Q, R> void begin(Handler<Q, R> handler, Wire.Parts message) {
        if (endpoint.isOverfull()) {
            throw new TercetException(ErrorCode.NOT_READY, "too many calls are open on one connection");
        }
        Q request = Wire.decode(message, handler.rpc().request());
        Scope scope = handler.scope();
        if (handler.isStream()) {
            scope = scope.child();
            streamScope = scope;
            endpoint.outgoing().markAsBulk();
        }
        taskScope = scope;
        scope.spawn(handler.rpc().name(), () -> {
            TercetException failure = handle(handler, request);
            endpoint.loop.execute(() -> end(failure));
        });
    }

    private void end(@Nullable TercetException failure) {
        giveRoomBack();
        if (endpoint.isOpen(number, this)) {
            endpoint.forget(number);
            TercetException why =
                    onlyReply == null || endpoint.trySend(number, onlyReply, () -> {}) ? failure : unread();
            endpoint.outgoing().add(number, Kind.END, why == null ? new byte[0] : Ending.encode(why));
        }
        if (streamScope != null) {
            streamScope.close();
        }
    }

    private static TercetException unread() {
        return new TercetException(ErrorCode.NO_REPLY, "the reply was dropped, because too many others are unread");
    }

    // The rest is for the handler's task.

    private <Q, R> @Nullable TercetException handle(Handler<Q, R> handler, Q request) {
        String name = handler.rpc().name();
        try {
            scheduler.workFor(caller);
            handler.body()
                    .accept(
                            request,
                            handler.isStream() ? this::stream : reply -> onlyReply = HostNetwork.encode(reply));
            return null;
        } catch (TercetException failure) {
            return failure;
        } catch (Cancelled cancelled) {
            return new TercetException(ErrorCode.NO_REPLY, name + " was cut short");
        } catch (RuntimeException bug) {
            // A peer's bad request must not halt this node, and the caller cannot know how far the handler got.
            LOG.error("The handler of {} failed", name, bug);
            return new TercetException(ErrorCode.NO_REPLY, name + " failed: " + bug);
        }
    }

    private void stream(Object reply) {
        Wire.Parts message = HostNetwork.encode(reply);
        long bytes = message.bytes();
        long cost = Window.costOf(message.body());
        for (byte[] payload : message.payloads()) {
            cost += Window.costOf(payload);
        }
        credit.addAndGet(-cost);
        queuedBytes.addAndGet(bytes);
        endpoint.loop.execute(() -> {
            if (endpoint.isOpen(number, this) && !endpoint.trySend(number, message, () -> noteSent(bytes))) {
                end(unread());
            }
        });
        do {
            CompletableFuture<Void> awaited = new CompletableFuture<>();
            room = awaited;
            if (hasRoom()) {
                awaited.complete(null);
            }
            scheduler.await(awaited);
        } while (!hasRoom());
    }

    private void noteSent(long bytes) {
        if (queuedBytes.addAndGet(-bytes) < QUEUED_BYTES / 2) {
            room.complete(null);
        }
    }

    private boolean hasRoom() {
        return credit.get() > 0 && queuedBytes.get() < QUEUED_BYTES;
    }
}
