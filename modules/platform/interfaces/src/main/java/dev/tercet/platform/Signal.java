package dev.tercet.platform;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets tasks wait for a condition on state that other tasks change. Whoever changes the state calls {@link #fire}. */
public final class Signal {
    private final Scheduler scheduler;
    private final boolean isSelective;
    private final LinkedHashMap<CompletableFuture<Boolean>, BooleanSupplier> waiters = new LinkedHashMap<>();
    private boolean isCheckDue;

    public Signal(Scheduler scheduler) {
        this(scheduler, false);
    }

    private Signal(Scheduler scheduler, boolean isSelective) {
        this.scheduler = scheduler;
        this.isSelective = isSelective;
    }

    /**
     * For a signal that fires often, while many tasks wait for something rare. It wakes one of them, which checks the
     * others' conditions too. So a condition must change nothing, and give the same result in any task.
     */
    public static Signal selective(Scheduler scheduler) {
        return new Signal(scheduler, true);
    }

    public void fire() {
        if (isSelective && !waiters.isEmpty()) {
            isCheckDue = true;
            waiters.firstEntry().getKey().complete(true);
            return;
        }
        while (!waiters.isEmpty()) {
            waiters.pollFirstEntry().getKey().complete(true);
        }
    }

    public void await(BooleanSupplier condition) {
        await(condition, Scheduler.FOREVER);
    }

    /** Returns whether the condition came true in time. */
    public boolean await(BooleanSupplier condition, long timeoutMillis) {
        if (condition.getAsBoolean()) {
            return true;
        }
        long start = scheduler.monotonicMillis();
        for (long left = timeoutMillis; left > 0; ) {
            boolean hasFired = awaitFiring(condition, left);
            if (condition.getAsBoolean()) {
                return true;
            }
            if (timeoutMillis != Scheduler.FOREVER) {
                left = hasFired ? timeoutMillis - (scheduler.monotonicMillis() - start) : 0;
            }
        }
        return false;
    }

    private boolean awaitFiring(BooleanSupplier condition, long timeoutMillis) {
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        waiters.put(waiter, condition);
        try {
            return scheduler.awaitWaking(waiter, timeoutMillis);
        } finally {
            waiters.remove(waiter);
            if (isCheckDue) {
                isCheckDue = false;
                waiters.entrySet().removeIf(Signal::wakeIfDue);
            }
        }
    }

    private static boolean wakeIfDue(Map.Entry<CompletableFuture<Boolean>, BooleanSupplier> waiter) {
        try {
            if (!waiter.getValue().getAsBoolean()) {
                return false;
            }
        } catch (RuntimeException ofAnotherTask) {
            // That task meets it too, when it checks for itself.
        }
        waiter.getKey().complete(true);
        return true;
    }
}
