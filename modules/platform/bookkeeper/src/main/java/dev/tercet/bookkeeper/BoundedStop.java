package dev.tercet.bookkeeper;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Stops a server within a time limit. Closing a listening socket can fail when the process has no file descriptors, and
 * a stop that joins the accepting thread then waits for ever. A connection wakes that thread.
 */
final class BoundedStop {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private BoundedStop() {}

    /** @throws Supervisor.Fatal if the server has not stopped in time */
    static void run(Runnable stop, List<InetSocketAddress> ports, Duration timeout) throws Supervisor.Fatal {
        Thread stopping = Thread.ofPlatform().name("stopping").daemon().start(stop);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Uninterruptibles.joinUninterruptibly(stopping, PAUSE);
        while (stopping.isAlive()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new Supervisor.Fatal(
                        "it is stuck", new TimeoutException("it did not stop within " + timeout.toSeconds() + " s"));
            }
            ports.forEach(BoundedStop::wake);
            Uninterruptibles.joinUninterruptibly(stopping, PAUSE);
        }
    }

    private static void wake(InetSocketAddress port) {
        try (Socket socket = new Socket()) {
            socket.connect(port, (int) PAUSE.toMillis());
        } catch (IOException _) {
            // The port has closed, or there is still no descriptor.
        }
    }
}
