package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Waiting for what may fail while servers come and go. */
final class Outcomes {
    private Outcomes() {}

    /** Asks again for as long as there is no answer. Any answer is final. */
    static <T> T answer(Supplier<CompletableFuture<T>> request) throws InterruptedException {
        Instant deadline = Instant.now().plusSeconds(30);
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                ErrorCode code = ((TercetException) e.getCause()).code();
                if (code != ErrorCode.NO_QUORUM && code != ErrorCode.NO_REPLY
                        || Instant.now().isAfter(deadline)) {
                    throw e;
                }
                Thread.sleep(50);
            }
        }
    }

    interface Condition {
        boolean holds() throws IOException;
    }

    static void await(String what, Condition condition) throws InterruptedException {
        Instant deadline = Instant.now().plusSeconds(60);
        try {
            while (!condition.holds()) {
                assertThat(Instant.now()).as("waiting until %s", what).isBefore(deadline);
                Thread.sleep(50);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Null if the future succeeds. */
    static ErrorCode failure(CompletableFuture<?> future) {
        return future.handle((value, e) -> e == null
                        ? null
                        : ((TercetException) (e instanceof CompletionException ? e.getCause() : e)).code())
                .join();
    }
}
