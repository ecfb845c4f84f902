package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The moment at which a backup begins to read.
 *
 * @param dueStamp a backup at this watermark or a later one has all that was acknowledged before the command began
 */
record BackupStart(Moment moment, long dueStamp) {
    static final long POLL_MILLIS = 250;

    /** Status calls T late much sooner, but up to this age it is as fresh as promised. */
    private static final long FRESH_MILLIS = 15_000;

    /** A T that is hours behind must not keep a cluster from having any backup. */
    private static final long PATIENCE_MILLIS = 600_000;

    /** An absent site's lanes can answer only once another site has taken them over. */
    private static final Duration TAKEOVER = Duration.ofSeconds(30);

    /** Waits for T to reach the stamp that is due, for as long as T moves. */
    static BackupStart await(TercetClient cluster, Consumer<String> note) {
        return choose(
                cluster::status,
                lastDone(cluster),
                stamp -> mayHaveSavedAfter(cluster, stamp),
                () -> LockSupport.parkNanos(Duration.ofMillis(POLL_MILLIS).toNanos()),
                note);
    }

    /**
     * @param lastDone when the last edges of all erasures so far leave, which for a hub is long after the reply
     * @param pause lasts for {@link #POLL_MILLIS}
     */
    static BackupStart choose(
            Supplier<Status> cluster,
            long lastDone,
            LongPredicate mayHaveSavedAfter,
            Runnable pause,
            Consumer<String> note) {
        Status status = cluster.get();
        long began = status.now();
        long due = Math.max(began, lastDone);
        if (due - began >= 1_000) {
            note.accept("Waiting about " + (due - began) / 1_000 + " s for an erasure that is under way.");
        }
        long stillMillis = 0;
        for (long waited = 0; status.watermark() < due; waited += POLL_MILLIS) {
            boolean isFrozen =
                    status.state() == Status.State.FROZEN && status.now() - status.watermark() > FRESH_MILLIS;
            if (isFrozen || stillMillis > FRESH_MILLIS || waited > due - began + PATIENCE_MILLIS) {
                long frozen = status.watermark();
                return new BackupStart(
                        heldBack(status, note), mayHaveSavedAfter.test(frozen) ? due : Math.max(frozen, lastDone));
            }
            pause.run();
            long before = status.watermark();
            status = cluster.get();
            stillMillis = status.watermark() > before ? 0 : stillMillis + POLL_MILLIS;
        }
        return new BackupStart(Moment.atLeast(due), due);
    }

    /** Whether T was held back, and had not reached the stamp that is due by the backup's watermark. */
    boolean isUnmetAt(long watermark) {
        return Math.max(moment.minWatermark(), watermark) < dueStamp;
    }

    /** Whether a backup that other machines have taken at this watermark lacks something that was due by this start. */
    boolean isLaterThan(long watermark, TercetClient cluster) {
        return watermark < dueStamp && (watermark < lastDone(cluster) || mayHaveSavedAfter(cluster, watermark));
    }

    private static long lastDone(TercetClient cluster) {
        return cluster.allErasures().erasures().stream()
                .mapToLong(Privacy.Order::done)
                .max()
                .orElse(0);
    }

    /** A cluster that is in too bad a state to say is in the most need of its backup. */
    private static boolean mayHaveSavedAfter(TercetClient cluster, long stamp) {
        try {
            return cluster.withPatience(TAKEOVER).mayHaveSavedAfter(stamp);
        } catch (TercetException unknown) {
            return true;
        }
    }

    private static Moment heldBack(Status status, Consumer<String> note) {
        Moment start = status.lastReadableBeforeT().orElse(Moment.LATEST);
        if (start.at() != null) {
            note.accept("A lane has lost records, so this backup is taken at " + start.at()
                    + ", which every duty has counted, and not at T, which is " + status.watermark() + ".");
        }
        return start;
    }
}
