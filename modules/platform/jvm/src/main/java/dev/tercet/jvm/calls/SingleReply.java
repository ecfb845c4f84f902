package dev.tercet.jvm.calls;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A plain call. It is cancelled when its time is up, or its caller fails the future. */
final class SingleReply<R> extends Call<R> {
    private final CompletableFuture<R> reply = new CompletableFuture<>();
    private @Nullable Future<?> timeout;

    SingleReply(String node, Loop loop, Rpc<?, R> rpc, long timeoutMillis) {
        super(node, loop, new Opening(rpc.name(), timeoutMillis), rpc.reply());
        reply.whenComplete((_, failure) -> {
            if (failure != null) {
                loop.execute(() -> cancel(noReply("the caller has gone")));
            }
        });
    }

    CompletableFuture<R> future() {
        return reply;
    }

    @Override
    void onStart() {
        long millis = opening.timeoutMillis();
        Runnable giveUp = () -> cancel(noReply("no reply within " + millis + " ms"));
        if (millis > 0) {
            timeout = loop.thread.schedule(giveUp, millis, TimeUnit.MILLISECONDS);
        } else {
            giveUp.run();
        }
    }

    @Override
    void onReply(R value) {
        reply.complete(value);
    }

    @Override
    void onEnd(TercetException why) {
        if (timeout != null) {
            timeout.cancel(false);
        }
        reply.completeExceptionally(why);
    }
}
