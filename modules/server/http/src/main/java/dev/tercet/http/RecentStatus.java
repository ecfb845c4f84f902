package dev.tercet.http;

import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.model.TercetException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * A cache of the status, so that any number of watchers, probes and scrapes cost the node only a few calls a second.
 */
final class RecentStatus {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Operations operations;
    private long readNanos = System.nanoTime() - MAX_AGE_NANOS;
    private Optional<Status> status = Optional.empty();
    private boolean ready;
    private volatile boolean isStopping;

    RecentStatus(Operations operations) {
        this.operations = operations;
    }

    /** Empty until the node has joined. */
    synchronized Optional<Status> get() {
        if (System.nanoTime() - readNanos >= MAX_AGE_NANOS) {
            try {
                status = Optional.of(operations.status());
                ready = operations.isReady();
            } catch (TercetException notJoined) {
                status = Optional.empty();
                ready = false;
            }
            readNanos = System.nanoTime();
        }
        return status;
    }

    synchronized boolean isReady() {
        return !isStopping && get().isPresent() && ready;
    }

    void announceStop() {
        isStopping = true;
    }
}
