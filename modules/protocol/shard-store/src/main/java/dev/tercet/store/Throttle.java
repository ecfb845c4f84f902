package dev.tercet.store;

import dev.tercet.platform.Scheduler;

/** Holds all the tasks that share it to one rate. */
final class Throttle {
    private final Scheduler scheduler;
    private double paidUntilMillis = Double.NEGATIVE_INFINITY;

    Throttle(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** @param beganMillis when the transfer began; the time that it took counts as paid */
    void pay(long bytes, double bytesPerMilli, long beganMillis) {
        paidUntilMillis = Math.max(paidUntilMillis, beganMillis) + bytes / bytesPerMilli;
        long waitMillis = (long) paidUntilMillis - scheduler.monotonicMillis();
        if (waitMillis > 0) {
            scheduler.sleep(waitMillis);
        }
    }
}
