package dev.tercet.bookkeeper;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.TimeoutException;

/**
 * Stops a server within a time limit. Closing a listening socket can fail when the process has no file descriptors, and
 * a stop that joins the accepting thread then waits for ever.
 */
final class BoundedStop {
    private BoundedStop() {}

    /** @throws Supervisor.Fatal if the server has not stopped in time */
    static void run(Runnable stop, Duration timeout) throws Supervisor.Fatal {
        Thread stopping = Thread.ofPlatform().name("stopping").daemon().start(stop);
        Uninterruptibles.joinUninterruptibly(stopping, timeout);
        if (stopping.isAlive()) {
            throw new Supervisor.Fatal(
                    "it is stuck", new TimeoutException("it did not stop within " + timeout.toSeconds() + " s"));
        }
    }
}
