package dev.tercet.kernel;

/** Shares numbered items among the calling thread and some of the common pool's. One caller at a time. */
record Workers(int threads, Crew crew) {
    /** Waking a thread costs about as much as handling this many edges. */
    private static final int EDGES_PER_THREAD = 512;

    interface Job {
        /** No two calls with the same worker number overlap. */
        void run(int worker, int item);
    }

    /** As many of these workers as are worth waking for this many edges. */
    Workers forEdges(int edges) {
        return new Workers(Math.min(threads, 1 + edges / EDGES_PER_THREAD), crew);
    }

    /** Returns once every item is over, even on failure. */
    void forEach(int items, Job job) {
        if (threads > 1 && items > 1) {
            crew.run(Math.min(threads, items), items, job);
            return;
        }
        for (int item = 0; item < items; item++) {
            job.run(0, item);
        }
    }
}
