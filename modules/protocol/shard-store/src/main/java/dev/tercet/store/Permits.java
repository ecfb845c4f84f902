package dev.tercet.store;

import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Lets a fixed number of tasks do something at a time, in the order of their arrival. */
final class Permits {
    private final Signal freed;
    private final ArrayDeque<Object> queue = new ArrayDeque<>();
    private int free;
    private volatile boolean isWanted;

    Permits(Scheduler scheduler, int count) {
        this.freed = new Signal(scheduler);
        this.free = count;
    }

    <T> T get(Supplier<T> work) {
        Object ticket = new Object();
        queue.add(ticket);
        isWanted = true;
        try {
            freed.await(() -> free > 0 && ticket.equals(queue.peek()));
            free--;
        } finally {
            queue.remove(ticket);
            isWanted = !queue.isEmpty();
            if (free > 0) {
                freed.fire();
            }
        }
        try {
            return work.get();
        } finally {
            free++;
            freed.fire();
        }
    }

    /** Returns when {@link #get} would not wait. All other tasks go first, also those that come later. */
    void awaitSpare() {
        freed.await(() -> free > 0 && queue.isEmpty());
    }

    /** Whether some task is waiting. Any thread may ask. */
    boolean isWanted() {
        return isWanted;
    }

    void run(Runnable work) {
        get(() -> {
            work.run();
            return true;
        });
    }
}
