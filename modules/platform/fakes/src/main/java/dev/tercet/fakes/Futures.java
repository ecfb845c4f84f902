package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

final class Futures {
    private Futures() {}

    /** The value of a future that is done, or its exception unwrapped. */
    static <T> T valueOf(CompletableFuture<T> future) {
        if (future.state() != Future.State.FAILED) {
            return future.join();
        }
        switch (future.exceptionNow()) {
            case RuntimeException failure -> throw failure;
            case Error failure -> throw failure;
            case Throwable checked -> throw new CompletionException(checked);
        }
    }

    /** A future that fails by itself unless it is done in time. */
    static <T> CompletableFuture<T> within(FakeScheduler process, long timeoutMillis, ErrorCode code, String silent) {
        CompletableFuture<T> future = new CompletableFuture<>();
        process.postMillis(timeoutMillis, () -> {
            if (!future.isDone()) {
                fail(future, code, "no reply from " + silent + " within " + timeoutMillis + " ms");
            }
        });
        return future;
    }

    static void fail(CompletableFuture<?> future, ErrorCode code, String message) {
        future.completeExceptionally(new TercetException(code, message));
    }
}
