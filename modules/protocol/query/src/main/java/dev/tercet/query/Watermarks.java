package dev.tercet.query;

import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;

/** Turns the moment that a query names into the epoch at which it is answered. */
final class Watermarks {
    /** @param stamp the answer's watermark, which {@code at} may put between two epochs' ends */
    record Mark(long epoch, long stamp) {}

    /** The libraries of earlier formats send their newest T with every page, and must work throughout an upgrade. */
    private static final int STRICT_PAGES_FORMAT = 10;

    private final ClusterState state;
    private final Barrier barrier;
    private final Scheduler scheduler;
    private final LocalWatermark local;

    Watermarks(Platform platform, ClusterState state, LocalWatermark local) {
        this.state = state;
        this.barrier = new Barrier(platform, state);
        this.scheduler = platform.scheduler();
        this.local = local;
    }

    /** Fails with NO_QUORUM or WATERMARK_BEHIND, or as {@link #requireAgreement} does. */
    Mark resolve(Moment moment) {
        Settings settings = state.record().settings();
        if (moment.at() != null && moment.at() < firstStamp()) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE, "this cluster was restored from a backup at " + firstStamp());
        }
        long needed = neededEpoch(moment);
        // Every T that was ever committed stays true, so a query about the past needs no quorum.
        long watermark = moment.at() != null && state.progress().watermark() >= needed ? needed : await(moment, needed);
        requireAgreement();
        if (watermark < needed) {
            throw new TercetException(
                    ErrorCode.WATERMARK_BEHIND,
                    "the watermark is " + settings.stampOf(watermark) + ", and has not reached " + neededStamp(moment));
        }
        return moment.at() == null
                ? new Mark(watermark, settings.stampOf(watermark))
                : new Mark(settings.epochAt(moment.at()), moment.at());
    }

    /** For a later page, which is at its cursor's stamp. Fails with BAD_REQUEST if the moment asks for another. */
    Mark resolvePage(long stamp, Moment moment) {
        if (moment.at() != null && moment.at() != stamp) {
            throw otherMoment(stamp, "at");
        }
        if (moment.at() == null
                && moment.minWatermark() > stamp
                && state.record().format() >= STRICT_PAGES_FORMAT) {
            throw otherMoment(stamp, "min_watermark (an outdated Tercet library adds it by itself)");
        }
        return resolve(new Moment(moment.local(), 0, stamp, moment.timeoutMs()));
    }

    private static TercetException otherMoment(long stamp, String parameter) {
        return new TercetException(
                ErrorCode.BAD_REQUEST,
                "all pages of this cursor are at " + stamp + "; leave out " + parameter
                        + ", or start again without the cursor");
    }

    /** Goes into every cursor, since a restored cluster has other rows at the same watermark. It does not give the seed away. */
    long clusterTag() {
        return Numbers.hash(2, state.record().identity()) >>> Integer.SIZE;
    }

    /** Fails with HISTORY_GONE unless a cursor has this cluster's tag. */
    void requireOwnCursor(long tag) {
        if (tag != clusterTag()) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE, "the cursor is another cluster's, or from before a restore; start again");
        }
    }

    FeedPosition positionAt(long stamp) {
        return new FeedPosition(stamp, Operations.Identity.nameOf(state.record().identity()));
    }

    /** Fails with HISTORY_GONE if a reader must have had its rows from another cluster. */
    void requireOwn(FeedPosition position) {
        if (!position.equals(positionAt(position.watermark()))) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    "this cluster's feed did not give the position " + position + ", so start from a new snapshot");
        }
    }

    long confirmedStamp() {
        return state.record().settings().stampOf(barrier.confirm(0, 0).watermark());
    }

    /** A cluster that was founded on a graph knows nothing of the time before. */
    long firstStamp() {
        ClusterRecord record = state.record();
        return record.origin() < record.firstEpoch() ? record.settings().stampOf(record.firstEpoch()) : Long.MIN_VALUE;
    }

    /** The least T, as an epoch, at which the query can be answered. */
    long neededEpoch(Moment moment) {
        return Math.ceilDiv(neededStamp(moment), state.record().settings().epochMs());
    }

    /** Fails with HISTORY_GONE if subscribers' counts at the stamp are no longer promised. */
    void requireHistory(long stamp) {
        Settings settings = state.record().settings();
        if (stamp < state.watermarkMillis() - settings.historyS() * 1000L) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    "subscribers' counts are kept for " + settings.historyS()
                            + " seconds; ask for a number's days to look further back");
        }
    }

    /** Fails with NOT_READY while the tallies disagree. */
    void requireAgreement() {
        if (state.progress().disputed()) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "the tallies disagree, so nothing is answered; see `tercet status`");
        }
    }

    private long await(Moment moment, long epoch) {
        if (!moment.local()) {
            return barrier.confirm(epoch, moment.timeoutMs()).watermark();
        } else if (moment.at() == null) {
            return local.await(epoch, moment.timeoutMs());
        }
        Caller caller = scheduler.caller();
        state.changed().await(() -> state.progress().watermark() >= epoch || caller.hasGone(), moment.timeoutMs());
        return state.progress().watermark();
    }

    private static long neededStamp(Moment moment) {
        return moment.at() == null ? moment.minWatermark() : Math.max(moment.minWatermark(), moment.at());
    }
}
