package dev.tercet.cluster;

import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.QueryTuning;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The epochs of the exports under way, from which this node keeps its logs although the history has moved on.
 *
 * <p>A hold is a lease in memory, which the export's pages renew at every node. It ends when they stop, when the disk
 * runs short, and at {@link #oldestAllowed}. A replica that has lost a hold fails with HISTORY_GONE, so the page comes
 * from another, and is never wrong.
 */
public final class ExportHolds {
    /** The reply says whether the hold was taken. */
    private static final Rpc<Long, Boolean> HOLD = new Rpc<>("export.hold", Long.class, Boolean.class);

    /** The logs may name somebody who has been erased, and the rest of {@code erasure_s} is needed to be rid of them. */
    private static final int HOLDS_PER_ERASURE = 4;

    private final Scheduler scheduler;
    private final QueryTuning tuning;
    private final long spareDiskBytes;
    private final ClusterState state;
    private final NavigableMap<Long, Long> untilMillisByEpoch = new TreeMap<>();
    private LongSupplier diskFreeBytes = () -> Long.MAX_VALUE;
    private long renewedEpoch = Long.MIN_VALUE;
    private long renewedMillis;

    ExportHolds(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().query();
        this.spareDiskBytes = platform.tuning().engine().spareDiskBytes;
        this.state = state;
    }

    void start(Network network, LongSupplier diskFreeBytes) {
        this.diskFreeBytes = diskFreeBytes;
        network.serve(HOLD, this::hold);
    }

    /** Does not wait. A node that misses this hears of the export at a later page. */
    public void renewEverywhere(Network network, long epoch) {
        if (epoch == renewedEpoch && scheduler.monotonicMillis() < renewedMillis + tuning.holdRenewalMillis) {
            return;
        }
        var _ = hold(epoch);
        renewedEpoch = epoch;
        renewedMillis = scheduler.monotonicMillis();
        for (String node : state.record().topology().nodeNames()) {
            network.call(node, HOLD, epoch, tuning.lookupTimeoutMillis);
        }
    }

    /** The oldest epoch that is held, or {@link Long#MAX_VALUE}. */
    public long oldest() {
        if (untilMillisByEpoch.isEmpty()) {
            return Long.MAX_VALUE;
        }
        boolean isDiskShort = diskFreeBytes.getAsLong() < spareDiskBytes;
        untilMillisByEpoch.headMap(oldestAllowed()).clear();
        untilMillisByEpoch.values().removeIf(untilMillis -> isDiskShort || untilMillis < scheduler.monotonicMillis());
        return untilMillisByEpoch.isEmpty() ? Long.MAX_VALUE : untilMillisByEpoch.firstKey();
    }

    public long oldestAllowed() {
        return state.progress().watermark() - state.record().epochs(1_000 * longestS());
    }

    public long longestS() {
        return state.record().settings().erasureS() / HOLDS_PER_ERASURE;
    }

    private boolean hold(long epoch) {
        untilMillisByEpoch.put(epoch, scheduler.monotonicMillis() + tuning.holdMillis);
        return oldest() <= epoch;
    }
}
