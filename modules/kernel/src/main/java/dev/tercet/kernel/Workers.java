package dev.tercet.kernel;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Shares numbered items among the calling thread and some of the common pool's. */
record Workers(int threads) {
    /** Waking a thread costs about as much as handling this many edges. */
    private static final int EDGES_PER_THREAD = 512;

    interface Job {
        /** No two calls with the same worker number overlap. */
        void run(int worker, int item);
    }

    /** As many of these workers as are worth waking for this many edges. */
    Workers forEdges(int edges) {
        return new Workers(Math.min(threads, 1 + edges / EDGES_PER_THREAD));
    }

    /**
     * Returns once every item is over, even on failure, so the caller may then free what they used. It never waits for a
     * pool thread that has yet to start: on a busy machine the caller just does more of the items itself.
     */
    void forEach(int items, Job job) {
        if (threads == 1 || items <= 1) {
            for (int item = 0; item < items; item++) {
                job.run(0, item);
            }
            return;
        }
        AtomicInteger next = new AtomicInteger();
        Semaphore over = new Semaphore(1 - items);
        AtomicReference<Throwable> failure = new AtomicReference<>();
        IntConsumer work = worker -> {
            int done = 0;
            for (int item; (item = next.getAndIncrement()) < items; done++) {
                try {
                    job.run(worker, item);
                } catch (RuntimeException | Error e) {
                    failure.compareAndSet(null, e);
                }
            }
            over.release(done);
        };
        IntStream.range(1, Math.min(threads, items))
                .forEach(worker -> ForkJoinPool.commonPool().execute(() -> work.accept(worker)));
        work.accept(0);
        over.acquireUninterruptibly();
        switch (failure.get()) {
            case null -> {}
            case Error error -> throw error;
            case Throwable unchecked -> throw (RuntimeException) unchecked;
        }
    }
}
