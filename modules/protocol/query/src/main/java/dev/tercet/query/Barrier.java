package dev.tercet.query;

import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;

/**
 * Learns T from the quorum. Only a read that began after a request arrived is good for it, but one read serves all who
 * arrived before, and reads overlap; so a request waits for one round of the quorum and little more.
 */
final class Barrier {
    private static final long PACE_MILLIS = 20;
    private static final long RETRY_MILLIS = 400;
    private static final long QUORUM_MILLIS = 4_000;

    /** While T moves, those who wait for a later one poll at this pace. Once it stands still they listen to gossip. */
    private static final long POLL_MILLIS = 50;

    private static final long STILL_MILLIS = 1_000;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Signal answered;
    private Progress confirmed;
    private long readsBegun;
    private long newestAnswered;
    private boolean readDue;
    private long nextReadMillis = Long.MIN_VALUE;
    private long movingUntilMillis = Long.MIN_VALUE;

    Barrier(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.answered = new Signal(scheduler);
        this.confirmed = Progress.initial(membership.record());
    }

    /**
     * Committed progress that is no older than any that was committed before the call. Waits up to the timeout for it
     * to reach the epoch, and returns it whether or not it has.
     */
    Progress confirm(long epoch, long timeoutMillis) {
        long ticket = readsBegun + 1;
        long start = scheduler.monotonicMillis();
        while (newestAnswered < ticket) {
            if (scheduler.monotonicMillis() - start >= QUORUM_MILLIS) {
                throw new TercetException(
                        ErrorCode.NO_QUORUM,
                        "a majority of sites cannot be reached to confirm the watermark; consistency=local needs none");
            }
            requestRead();
            answered.await(() -> newestAnswered >= ticket, RETRY_MILLIS);
        }
        while (confirmed.watermark() < epoch && scheduler.monotonicMillis() - start < timeoutMillis) {
            if (scheduler.monotonicMillis() < movingUntilMillis
                    || membership.progress().watermark() >= epoch) {
                requestRead();
            }
            answered.await(() -> confirmed.watermark() >= epoch, POLL_MILLIS);
        }
        return confirmed;
    }

    private void requestRead() {
        if (!readDue) {
            readDue = true;
            platform.scope().spawn("barrier", this::read);
        }
    }

    private void read() {
        if (scheduler.monotonicMillis() < nextReadMillis) {
            scheduler.sleep(Math.max(0, nextReadMillis - scheduler.monotonicMillis()));
        }
        nextReadMillis = scheduler.monotonicMillis() + PACE_MILLIS;
        readDue = false;
        long number = ++readsBegun;
        Registry.Document document;
        try {
            document = scheduler.await(platform.registry().read(Progress.KEY));
        } catch (TercetException noQuorum) {
            // Those who are waiting ask again, until their own time is up.
            return;
        }
        Progress progress = document.version() == confirmed.registryVersion()
                ? confirmed
                : Progress.of(document, membership.record());
        if (progress.version() > confirmed.version()) {
            if (progress.watermark() > confirmed.watermark()) {
                movingUntilMillis = scheduler.monotonicMillis() + STILL_MILLIS;
            }
            confirmed = progress;
            membership.learn(progress);
        }
        newestAnswered = Math.max(newestAnswered, number);
        answered.fire();
    }
}
