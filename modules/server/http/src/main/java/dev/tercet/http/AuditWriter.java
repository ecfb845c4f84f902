package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The one thread that touches the {@link AuditLog}'s files, so that a disk that hangs holds no request for long. */
final class AuditWriter {
    /** An answer that has waited this long for its line is still fresh. */
    private static final long REQUIRED_MS = 5_000;

    /** A batch has used most of its time by the time that it is recorded. */
    private static final long REPORT_MS = 300;

    private static final int MAX_WAITING = 10_000;
    private static final long IDLE_S = 10;

    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            0,
            1,
            IDLE_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().daemon().name("audit").factory());

    private volatile boolean isLate;

    /** For something that may happen only once it is recorded. Fails as the write does, or with NOT_READY if it is late. */
    void require(Runnable write) {
        FutureTask<?> task = submit(write);
        boolean isDone = isDoneWithin(task, REQUIRED_MS);
        isLate = !isDone;
        if (!isDone) {
            thread.remove(task);
            throw cannotWrite();
        }
    }

    /** Whether the latest required write ran out of time. */
    boolean isLate() {
        return isLate;
    }

    /** For something that has happened. If the write is late, it is done after the caller has gone on. */
    void report(Runnable write) {
        var _ = isDoneWithin(submit(write), REPORT_MS);
    }

    /** Refuses further lines, and gives those that wait a last chance to be written. */
    void close() {
        thread.shutdown();
        try {
            var _ = thread.awaitTermination(REQUIRED_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    static TercetException cannotWrite() {
        return new TercetException(ErrorCode.NOT_READY, "this node cannot write its audit log; ask another");
    }

    private FutureTask<?> submit(Runnable write) {
        FutureTask<?> task = new FutureTask<>(write, null);
        try {
            thread.execute(task);
            return task;
        } catch (RejectedExecutionException full) {
            throw cannotWrite();
        }
    }

    private static boolean isDoneWithin(Future<?> write, long millis) {
        try {
            write.get(millis, TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (TimeoutException late) {
            return false;
        }
    }
}
