package dev.tercet.jvm;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that a virtual thread which can run gets a carrier.
 *
 * <p>One that waits while it loads or initializes a class keeps its carrier, and the JDK adds none. If all carriers wait so
 * for a lock that is due to another virtual thread, nothing runs again. So whenever the carriers leave work lying, an
 * ordinary thread does it (journal/bugs/start-up-deadlock-of-carriers.md).
 *
 * <p>Once it watches, this class must load no class and log nothing, since either may need that very lock.
 */
final class Carriers {
    private static final long PERIOD_MILLIS = 500;

    private static boolean isWatching;

    private final ForkJoinPool pool;
    private final Runnable takeWaitingWork;
    private Future<?> probe = CompletableFuture.completedFuture(null);

    private Carriers(ForkJoinPool pool) {
        this.pool = pool;
        // A thread that waits for a pool to fall quiet runs its tasks meanwhile.
        takeWaitingWork = () -> pool.awaitQuiescence(0, TimeUnit.MILLISECONDS);
    }

    /** It goes on for the life of the process. */
    static synchronized void watch() {
        if (isWatching) {
            return;
        }
        isWatching = true;
        findPool()
                .map(Carriers::new)
                .ifPresentOrElse(
                        Carriers::start,
                        () -> LoggerFactory.getLogger(Carriers.class)
                                .warn(
                                        "This JDK hides the carriers of its virtual threads, so they cannot be relieved"));
    }

    /** The JDK shows the pool only through its threads, of which it has one once a virtual thread has run. */
    private static Optional<ForkJoinPool> findPool() {
        CompletableFuture.runAsync(() -> {}, Thread::startVirtualThread).join();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getClass().getSimpleName().equals("CarrierThread"))
                .map(carrier -> ((ForkJoinWorkerThread) carrier).getPool())
                .findAny();
    }

    private void start() {
        // These load what it takes.
        relieve();
        check();
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("carrier-watch").factory())
                .scheduleWithFixedDelay(this::check, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void check() {
        if (!probe.isDone()) {
            relieve();
        }
        probe = pool.submit(() -> {});
    }

    /** It takes a new thread each time, since the last one may be stuck like the carriers. */
    private void relieve() {
        Thread.ofPlatform().daemon().name("relief-carrier").start(takeWaitingWork);
    }
}
