package dev.tercet.query;

import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.function.BooleanSupplier;

/** Turns the moment that a question names into the epoch at which it is answered. */
final class Watermarks {
    private static final long RECORD_WAIT_MILLIS = 2_000;

    /** @param stamp the answer's watermark, which {@code at} may put between two epochs' ends */
    record Mark(long epoch, long stamp) {}

    private final Membership membership;
    private final Barrier barrier;
    private final LocalProgress local;

    Watermarks(Platform platform, Membership membership) {
        this.membership = membership;
        this.barrier = new Barrier(platform, membership);
        this.local = new LocalProgress(platform, membership);
    }

    /** Fails with NO_QUORUM or WATERMARK_BEHIND. */
    Mark resolve(Moment moment) {
        Settings settings = membership.record().settings();
        long needed = neededEpoch(moment);
        // Every T that was ever committed stays true, so a question about the past needs no quorum.
        long watermark = moment.at() != null && membership.progress().watermark() >= needed
                ? needed
                : await(moment, needed).watermark();
        if (watermark < needed) {
            throw new TercetException(
                    ErrorCode.WATERMARK_BEHIND,
                    "the watermark is " + settings.stampOf(watermark) + ", and has not reached " + neededStamp(moment));
        }
        return moment.at() == null
                ? new Mark(watermark, settings.stampOf(watermark))
                : new Mark(settings.epochAt(moment.at()), moment.at());
    }

    /** The least T, as an epoch, at which the question can be answered. */
    long neededEpoch(Moment moment) {
        return Math.ceilDiv(neededStamp(moment), membership.record().settings().epochMs());
    }

    /** Fails with HISTORY_GONE if subscribers' counts at the stamp are no longer promised. */
    void requireHistory(long stamp) {
        Settings settings = membership.record().settings();
        if (stamp < settings.stampOf(membership.progress().watermark()) - settings.historyS() * 1000L) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE, "subscribers' counts are kept for " + settings.historyS() + " seconds");
        }
    }

    /** The generation to ask. All give the same answers, but only this one is sure to have reached T. */
    Generation generation() {
        BooleanSupplier isKnown =
                () -> membership.record().newest().id() >= membership.progress().generation();
        if (!membership.changed().await(isKnown, RECORD_WAIT_MILLIS)) {
            throw new TercetException(ErrorCode.NOT_READY, "this node has not yet heard of the newest plan");
        }
        ClusterRecord record = membership.record();
        Progress progress = membership.progress();
        Generation answering = record.generation(progress.generation())
                .orElse(record.generations().getFirst());
        if (progress.isDisputed(answering.id())) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "the tallies disagree, so nothing is answered until `tercet replan` has recounted");
        }
        return answering;
    }

    private Progress await(Moment moment, long epoch) {
        return moment.local() ? local.await(epoch, moment.timeoutMs()) : barrier.confirm(epoch, moment.timeoutMs());
    }

    private static long neededStamp(Moment moment) {
        return moment.at() == null ? moment.minWatermark() : Math.max(moment.minWatermark(), moment.at());
    }
}
