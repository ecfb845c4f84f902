package dev.tercet.query;

import dev.tercet.api.Moment;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** An answer about the present may be stale because T is, but not because T has moved on while it was worked out. */
record Freshness(Platform platform, ClusterState state, LocalWatermark local, AgreedClock clock) {
    /** A look-up is cheap, so it is made once more. */
    <T> T lookUp(Moment moment, Supplier<T> question, ToLongFunction<T> watermark) {
        T answer = question.get();
        return isOvertaken(moment, watermark.applyAsLong(answer)) ? question.get() : answer;
    }

    /** A search is made again only if it was quick, and otherwise fails with TOO_COSTLY. */
    <T> T search(Moment moment, Supplier<T> question, ToLongFunction<T> watermark) {
        long deadline =
                platform.scheduler().monotonicMillis() + platform.tuning().deadlines().refusalMillis;
        while (true) {
            T answer = question.get();
            long stamp = watermark.applyAsLong(answer);
            if (!isOvertaken(moment, stamp)) {
                return answer;
            } else if (platform.scheduler().monotonicMillis() >= deadline) {
                throw new TercetException(
                        ErrorCode.TOO_COSTLY,
                        "the search took so long that its answer is no longer fresh; ask again, or for less, or with"
                                + " at=" + stamp + " to get it as it was");
            }
        }
    }

    /** It leaves time for the answer's way back. */
    private boolean isOvertaken(Moment moment, long stamp) {
        long slackMillis = platform.tuning().query().replyMillis;
        long freshFrom = clock.nowMillis() - platform.tuning().deadlines().freshMillis;
        long latest = moment.local() ? state.record().settings().stampOf(local.latest()) : state.watermarkMillis();
        return moment.at() == null
                && stamp < freshFrom + slackMillis
                && latest >= freshFrom
                && latest > stamp + slackMillis;
    }
}
