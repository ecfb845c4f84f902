package dev.tercet.platform;

import dev.tercet.model.TercetException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets tasks wait for a condition on state that other tasks change. Whoever changes the state calls {@link #fire}. */
public final class Signal {
    private final Scheduler scheduler;
    private final Set<CompletableFuture<Void>> waiters = new LinkedHashSet<>();

    public Signal(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void fire() {
        List<CompletableFuture<Void>> woken = List.copyOf(waiters);
        waiters.clear();
        woken.forEach(waiter -> waiter.complete(null));
    }

    public void await(BooleanSupplier condition) {
        await(condition, Scheduler.FOREVER);
    }

    /** Returns whether the condition came true in time. */
    public boolean await(BooleanSupplier condition, long timeoutMillis) {
        long start = scheduler.monotonicMillis();
        while (!condition.getAsBoolean()) {
            long left = timeoutMillis == Scheduler.FOREVER
                    ? timeoutMillis
                    : timeoutMillis - (scheduler.monotonicMillis() - start);
            if (left <= 0) {
                return false;
            }
            CompletableFuture<Void> waiter = new CompletableFuture<>();
            waiters.add(waiter);
            try {
                scheduler.await(waiter, left);
            } catch (TercetException timedOut) {
                return condition.getAsBoolean();
            } finally {
                waiters.remove(waiter);
            }
        }
        return true;
    }
}
