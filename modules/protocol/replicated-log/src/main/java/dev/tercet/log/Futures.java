package dev.tercet.log;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.concurrent.CompletableFuture;

final class Futures {
    private Futures() {}

    /** Waits for the future. Returns false if it fails with a TercetException, or the time runs out. */
    static boolean succeeds(Scheduler scheduler, CompletableFuture<?> future, long timeoutMillis) {
        try {
            scheduler.await(future, timeoutMillis);
            return true;
        } catch (TercetException failed) {
            return false;
        }
    }
}
