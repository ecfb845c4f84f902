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

    Permits(Scheduler scheduler, int count) {
        this.freed = new Signal(scheduler);
        this.free = count;
    }

    <T> T get(Supplier<T> work) {
        Object ticket = new Object();
        queue.add(ticket);
        try {
            freed.await(() -> free > 0 && ticket.equals(queue.peek()));
            free--;
        } finally {
            queue.remove(ticket);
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

    void run(Runnable work) {
        get(() -> {
            work.run();
            return true;
        });
    }
}
