package dev.tercet.kernel;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The common pool's threads that help one caller with the steps of its batches.
 *
 * <p>A batch has about ten steps, some shorter than it takes to wake a sleeping core. So whoever finishes a step stays
 * awake for a moment. A helper then gives way to any other thread or pool task.
 */
final class Crew {
    private static final long HELPER_AWAKE_NANOS = 300_000;
    /** The caller never yields: on a busy machine it would lose its core while everyone waits for it. */
    private static final long CALLER_AWAKE_NANOS = 100_000;

    private static final ForkJoinPool POOL = ForkJoinPool.commonPool();

    /** Running or queued. One may be about to leave, which only makes a step slower. */
    private final AtomicInteger helpers = new AtomicInteger();

    private volatile @Nullable Step current;

    /**
     * Returns once every item is over, even on failure, so the caller may then free what they used. It never waits for
     * a pool thread that has yet to start: on a busy machine the caller just does more of the items itself.
     */
    void run(int threads, int items, Workers.Job job) {
        Step step = new Step(threads, items, job);
        current = step;
        while (helpers.get() < threads - 1) {
            helpers.incrementAndGet();
            POOL.execute(this::help);
        }
        step.work(0);
        current = null;
        step.await();
    }

    private void help() {
        Step last = null;
        long since = System.nanoTime();
        while (true) {
            Step step = current;
            if (step != null && step != last) {
                step.join();
                last = step;
                since = System.nanoTime();
            } else if (System.nanoTime() - since < HELPER_AWAKE_NANOS
                    && !POOL.hasQueuedSubmissions()
                    && POOL.getQueuedTaskCount() == 0) {
                Thread.yield();
            } else {
                break;
            }
        }
        helpers.decrementAndGet();
    }

    private static final class Step {
        private final int threads;
        private final int items;
        private final Workers.Job job;
        private final AtomicInteger lastWorker = new AtomicInteger();
        private final AtomicInteger nextItem = new AtomicInteger();
        private final AtomicReference<Throwable> failure = new AtomicReference<>();
        private final Semaphore over;

        Step(int threads, int items, Workers.Job job) {
            this.threads = threads;
            this.items = items;
            this.job = job;
            over = new Semaphore(1 - items);
        }

        void join() {
            int worker = lastWorker.incrementAndGet();
            if (worker < threads) {
                work(worker);
            }
        }

        void work(int worker) {
            int done = 0;
            for (int item; (item = nextItem.getAndIncrement()) < items; done++) {
                try {
                    job.run(worker, item);
                } catch (RuntimeException | Error e) {
                    failure.compareAndSet(null, e);
                }
            }
            over.release(done);
        }

        void await() {
            long since = System.nanoTime();
            while (over.availablePermits() < 1 && System.nanoTime() - since < CALLER_AWAKE_NANOS) {
                Thread.onSpinWait();
            }
            over.acquireUninterruptibly();
            switch (failure.get()) {
                case null -> {}
                case Error error -> throw error;
                case Throwable unchecked -> throw (RuntimeException) unchecked;
            }
        }
    }
}
