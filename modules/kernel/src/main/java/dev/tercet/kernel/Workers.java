package dev.tercet.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;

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

    /** Returns only once no thread is at work, even on failure: the caller may then free what they used. */
    void forEach(int items, Job job) {
        if (threads == 1 || items <= 1) {
            for (int item = 0; item < items; item++) {
                job.run(0, item);
            }
            return;
        }
        AtomicInteger next = new AtomicInteger();
        List<ForkJoinTask<?>> tasks = new ArrayList<>();
        for (int i = 0; i < Math.min(threads, items); i++) {
            int worker = i;
            tasks.add(ForkJoinTask.adapt(() -> {
                for (int item; (item = next.getAndIncrement()) < items; ) {
                    job.run(worker, item);
                }
            }));
        }
        tasks.subList(1, tasks.size()).forEach(ForkJoinTask::fork);
        tasks.getFirst().quietlyInvoke();
        tasks.reversed().forEach(ForkJoinTask::quietlyJoin);
        tasks.forEach(ForkJoinTask::join);
    }
}
