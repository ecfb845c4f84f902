package dev.tercet.log;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.concurrent.CompletableFuture;

final class Futures {
    private Futures() {}

    /** Waits for the future. An expected failure is as good as running out of time. */
    static boolean succeeds(Scheduler scheduler, CompletableFuture<?> future, long timeoutMillis) {
        try {
            scheduler.await(future, timeoutMillis);
            return true;
        } catch (TercetException failed) {
            return false;
        }
    }
}
