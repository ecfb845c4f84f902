package dev.tercet.platform;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Lets one task at a time do work that waits, such as a write to a file. Tasks are served in the order they came. */
public final class Mutex {
    private final Signal released;
    private final Deque<Object> queue = new ArrayDeque<>();

    public Mutex(Scheduler scheduler) {
        released = new Signal(scheduler);
    }

    public <T> T get(Supplier<T> work) {
        Object ticket = new Object();
        queue.add(ticket);
        try {
            released.await(() -> ticket.equals(queue.peek()));
            return work.get();
        } finally {
            queue.remove(ticket);
            released.fire();
        }
    }

    public void run(Runnable work) {
        get(() -> {
            work.run();
            return true;
        });
    }
}
