package dev.tercet.engine;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.Document;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;

/**
 * Keeps a replay from undoing an erasure that is made while one of its batches is on the way. The producer renews the
 * lease, then reads the list of erasures, and lets its batch have no later stamp than the lease's end. The {@link Eraser}
 * lists an erasure, and then reads the lease. So either the producer sees the erasure, or the eraser sees until when it may
 * be undone.
 */
final class ReplayLease {
    private static final String KEY = "replay-lease";

    record Lease(long through) {}

    private final ForgettingTuning tuning;
    private final AgreedClock clock;
    private final Document<Lease> document;
    private final Platform platform;

    ReplayLease(Platform platform, AgreedClock clock) {
        this.platform = platform;
        this.tuning = platform.tuning().forgetting();
        this.clock = clock;
        this.document = new Document<>(platform, KEY, Lease.class, new Lease(0));
    }

    /** Returns its last stamp. */
    long renew() {
        long least = clock.nowMillis() + tuning.replayLeaseMillis;
        return document.change(lease -> lease.through >= least && isPossible(lease)
                        ? lease
                        : new Lease(least + tuning.renewLeaseMillis))
                .through;
    }

    /** Its last stamp, or 0. */
    long through() {
        Lease lease = document.read().value();
        return isPossible(lease) ? lease.through : 0;
    }

    /** Waits at least a moment, since a lane's clock may be behind this one. */
    void awaitEnd(long through) {
        platform.scheduler()
                .sleep(Math.max(0, through - clock.nowMillis())
                        + platform.tuning().deadlines().pollMillis);
    }

    /** One that ends much later was made by a wrong clock. */
    private boolean isPossible(Lease lease) {
        return lease.through <= clock.nowMillis() + 2 * (tuning.replayLeaseMillis + tuning.renewLeaseMillis);
    }
}
