package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.QueryTuning;

/**
 * Reads T through the quorum, so that no query sees an older T than any answer given before it arrived. A query may use
 * only a read that began after it arrived. One read serves all the queries that were waiting, and reads overlap, so a
 * query waits for little more than one round trip to the quorum.
 */
final class Barrier {
    private final Platform platform;
    private final Scheduler scheduler;
    private final QueryTuning tuning;
    private final ClusterState state;
    private final Signal answered;
    private Progress confirmed;
    private long readsBegun;
    private long newestAnswered;
    private boolean readDue;
    private long nextReadMillis = Long.MIN_VALUE;
    private long movingUntilMillis = Long.MIN_VALUE;

    Barrier(Platform platform, ClusterState state) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().query();
        this.state = state;
        this.answered = new Signal(scheduler);
        this.confirmed = Progress.initial(state.record());
    }

    /**
     * Returns committed progress that is no older than any that was committed before the call. Waits up to the timeout for it
     * to reach the epoch, and returns it whether or not it has.
     */
    Progress confirm(long epoch, long timeoutMillis) {
        long ticket = readsBegun + 1;
        long start = scheduler.monotonicMillis();
        while (newestAnswered < ticket) {
            if (scheduler.monotonicMillis() - start >= tuning.quorumTimeoutMillis) {
                platform.counters().increment(Counter.QUERY_QUORUM_TIMEOUTS);
                throw new TercetException(
                        ErrorCode.NO_QUORUM,
                        "a majority of sites cannot be reached to confirm the watermark; consistency=local needs none");
            }
            requestRead();
            answered.await(() -> newestAnswered >= ticket, tuning.readRetryMillis);
        }
        // While T stands still, polling is pointless until gossip says that it has got there.
        while (confirmed.watermark() < epoch && scheduler.monotonicMillis() - start < timeoutMillis) {
            scheduler.caller().require();
            if (scheduler.monotonicMillis() < movingUntilMillis
                    || state.progress().watermark() >= epoch) {
                requestRead();
            }
            answered.await(() -> confirmed.watermark() >= epoch, tuning.watermarkPollMillis);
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
        nextReadMillis = scheduler.monotonicMillis() + tuning.readSpacingMillis;
        readDue = false;
        long number = ++readsBegun;
        Registry.Document document;
        try {
            document = scheduler.await(platform.registry().read(Progress.KEY));
        } catch (TercetException noQuorum) {
            // The waiting queries request another read, until they time out.
            return;
        }
        Progress progress =
                document.version() == confirmed.registryVersion() ? confirmed : Progress.of(document, state.record());
        if (progress.version() > confirmed.version()) {
            if (progress.watermark() > confirmed.watermark()) {
                movingUntilMillis = scheduler.monotonicMillis() + tuning.watermarkStillMillis;
            }
            confirmed = progress;
            state.learn(progress);
        }
        newestAnswered = Math.max(newestAnswered, number);
        answered.fire();
    }
}
