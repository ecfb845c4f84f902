package dev.tercet.jvm.calls;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** One of the network's threads, and the endpoints that live on it. One timer serves them all. */
final class Loop {
    static final String STOPPING = "this node is shutting down";

    private static final long TICK_MILLIS = 250;

    final EventLoop thread;

    private final Set<Endpoint> endpoints = new HashSet<>();
    private final Future<?> ticks;
    private boolean isClosed;

    Loop(EventLoop thread) {
        this.thread = thread;
        this.ticks = thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Any thread may call this. Returns false if the thread has ended. */
    boolean execute(Runnable step) {
        try {
            thread.execute(step);
            return true;
        } catch (RejectedExecutionException ended) {
            return false;
        }
    }

    void add(Endpoint endpoint) {
        endpoints.add(endpoint);
        if (isClosed) {
            endpoint.close(STOPPING);
        }
    }

    void remove(Endpoint endpoint) {
        endpoints.remove(endpoint);
    }

    /** Any thread may call this. */
    void close() {
        ticks.cancel(false);
        execute(() -> {
            isClosed = true;
            new ArrayList<>(endpoints).forEach(endpoint -> endpoint.close(STOPPING));
        });
    }

    private void tick() {
        for (Endpoint endpoint : new ArrayList<>(endpoints)) {
            if (endpoint.whyClosed() == null) {
                endpoint.tick();
            }
        }
    }
}
