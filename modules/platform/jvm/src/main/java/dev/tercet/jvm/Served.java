package dev.tercet.jvm;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request on the serving side: its task, and the way back to the caller. */
final class Served<Q, R> extends ServerCall.Listener<byte[]> {
    private static final Logger LOG = LoggerFactory.getLogger(Served.class);
    private static final int QUEUED_BYTES = 1 << 20;

    private final HostScheduler scheduler;
    private final ServerCall<byte[], Reply> call;
    private final Rpc<Q, R> rpc;
    private final BiConsumer<Q, Consumer<R>> handler;
    private final boolean isStream;
    private final LongConsumer countSent;
    private final Caller caller = new Caller();
    private volatile CompletableFuture<Void> room = new CompletableFuture<>();
    private @Nullable Scope scope;

    Served(
            HostScheduler scheduler,
            ServerCall<byte[], Reply> call,
            Rpc<Q, R> rpc,
            BiConsumer<Q, Consumer<R>> handler,
            boolean isStream,
            LongConsumer countSent) {
        this.scheduler = scheduler;
        this.call = call;
        this.rpc = rpc;
        this.handler = handler;
        this.isStream = isStream;
        this.countSent = countSent;
        call.setOnReadyThreshold(QUEUED_BYTES);
        call.request(1);
    }

    @Override
    public void onMessage(byte[] bytes) {
        try {
            Q request = Wire.decode(bytes, rpc.request());
            scope = isStream ? scheduler.scope().child() : scheduler.scope();
            scope.spawn(rpc.name(), () -> handle(request));
        } catch (TercetException corrupt) {
            Protocol.fail(call, corrupt);
        }
    }

    private void handle(Q request) {
        try {
            scheduler.workFor(caller);
            handler.accept(request, new Replies());
            toCaller(() -> call.close(Status.OK, new Metadata()));
        } catch (TercetException failure) {
            fail(failure);
        } catch (Cancelled cancelled) {
            fail(new TercetException(ErrorCode.NO_REPLY, rpc.name() + " was cut short"));
        } catch (RuntimeException bug) {
            // A peer's bad request must not halt this node, and the caller cannot know how far the handler got.
            LOG.error("The handler of {} failed", rpc.name(), bug);
            fail(new TercetException(ErrorCode.NO_REPLY, rpc.name() + " failed: " + bug));
        }
    }

    private void fail(TercetException failure) {
        toCaller(() -> Protocol.fail(call, failure));
    }

    private void toCaller(Runnable write) {
        try {
            if (!call.isCancelled()) {
                write.run();
            }
        } catch (RejectedExecutionException closed) {
            LOG.debug("The network closed before {} was answered", rpc.name());
        }
    }

    private final class Replies implements Consumer<R> {
        private boolean begun;

        @Override
        public void accept(R reply) {
            if (isStream) {
                awaitRoom();
            }
            scheduler.withoutTurn(() -> toCaller(() -> send(new Reply(reply))));
        }

        private synchronized void send(Reply reply) {
            if (!begun) {
                begun = true;
                call.sendHeaders(new Metadata());
            }
            call.sendMessage(reply);
            countSent.accept(reply.bytes());
        }
    }

    private void awaitRoom() {
        while (!call.isReady()) {
            room = new CompletableFuture<>();
            if (!call.isReady()) {
                scheduler.await(room);
            }
        }
    }

    @Override
    public void onReady() {
        room.complete(null);
    }

    @Override
    public void onCancel() {
        caller.leave();
        onComplete();
    }

    @Override
    public void onComplete() {
        if (isStream && scope != null) {
            scope.close();
        }
    }
}
