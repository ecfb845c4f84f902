package dev.tercet.model;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Spreads jobs over the calling thread and as many idle ones as there are, up to a limit. */
public record Workers(int threads) {
    public static final Workers ONE = new Workers(1);

    /** Waking another thread costs about as much as going through this many bytes. */
    private static final int SHARED_FROM_BYTES = 64 << 10;

    /** Only one thread if the input is small. */
    public Workers forInput(long bytes) {
        return bytes < SHARED_FROM_BYTES ? ONE : this;
    }

    /**
     * Runs jobs 0, 1, 2 and so on. A failure is thrown only when no job runs any more, since whoever catches it may free
     * the memory that they use.
     */
    public void forEach(int jobs, IntConsumer job) {
        if (Math.min(threads, jobs) <= 1) {
            for (int index = 0; index < jobs; index++) {
                job.accept(index);
            }
            return;
        }
        Batch batch = new Batch(jobs, job);
        for (int helper = 1; helper < Math.min(threads, jobs); helper++) {
            ForkJoinPool.commonPool().execute(batch);
        }
        batch.run();
        batch.await();
    }

    /** Each thread takes the next job that is left, so nobody waits for a thread that has not started. */
    private static final class Batch implements Runnable {
        private final IntConsumer job;
        private final Throwable[] failures;
        private final AtomicInteger taken = new AtomicInteger();
        private final AtomicInteger ended = new AtomicInteger();
        private final CompletableFuture<Boolean> done = new CompletableFuture<>();

        Batch(int jobs, IntConsumer job) {
            this.job = job;
            this.failures = new Throwable[jobs];
        }

        @Override
        public void run() {
            for (int index; (index = taken.getAndIncrement()) < failures.length; ) {
                try {
                    job.accept(index);
                } catch (RuntimeException | Error failure) {
                    failures[index] = failure;
                } finally {
                    if (ended.incrementAndGet() == failures.length) {
                        done.complete(true);
                    }
                }
            }
        }

        void await() {
            done.join();
            for (Throwable failure : failures) {
                if (failure instanceof RuntimeException exception) {
                    throw exception;
                } else if (failure instanceof Error error) {
                    throw error;
                }
            }
        }
    }
}
