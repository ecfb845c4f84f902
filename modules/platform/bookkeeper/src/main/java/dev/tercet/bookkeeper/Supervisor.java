package dev.tercet.bookkeeper;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a server on a thread of its own, and again whenever it ends, unless that cannot help. */
final class Supervisor implements AutoCloseable {
    interface Server {
        /** Returns or throws once the server has failed and been cleaned up. An interrupt asks it to stop. */
        void run() throws Exception;
    }

    /** Thrown by a server that only a new process can bring back. */
    static final class Fatal extends Exception {
        private static final long serialVersionUID = 1;

        Fatal(String message) {
            super(message);
        }

        Fatal(String message, Throwable cause) {
            super(message, cause);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final long PAUSE_MILLIS = 1000;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Thread thread;
    private volatile boolean closed;
    private String lastReason = "";

    /** @param giveUp is told why the node must stop */
    Supervisor(String name, Server server, Counters counters, Consumer<String> giveUp) {
        thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            while (!closed) {
                try {
                    server.run();
                    LOG.error("The {} has failed, and will start again", name);
                } catch (Fatal | Error e) {
                    LOG.error("The {} has failed for good", name, e);
                    giveUp.accept("the " + name + " cannot go on: " + Throwables.getRootCause(e));
                    return;
                } catch (Exception e) {
                    if (closed) {
                        return;
                    }
                    report(name, e);
                }
                counters.increment(Counter.STORAGE_RESTARTS);
                Uninterruptibles.sleepUninterruptibly(PAUSE_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    /** Logs a reason only when it changes, since a full disk fails the same way every second for hours. */
    private void report(String name, Exception failure) {
        String reason = Throwables.getRootCause(failure).toString();
        if (!reason.equals(lastReason)) {
            LOG.error("The {} has failed, and will start again: {}", name, reason);
            LOG.debug("Where the {} failed", name, failure);
        }
        lastReason = reason;
    }

    static void join(Thread thread) {
        Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        join(thread);
    }
}
