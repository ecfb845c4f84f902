package dev.tercet.tally;

import java.util.List;
import java.util.function.LongSupplier;

/** Decides when a store is worth a new snapshot, and how much history it keeps. */
final class Upkeep {
    /** Snapshots then add at most half to what the log writes, and a restart replays about twice the table. */
    private static final int LOG_BYTES_PER_TABLE_BYTE = 2;

    /** Less than this is replayed too quickly to be worth a snapshot, unless it is in the way of trimming. */
    private static final long MIN_LOG_BYTES = 64 << 20;

    /** Bounds the entries' headers in memory when a large table changes slowly. */
    private static final int MAX_ENTRIES = 50_000;

    /** Kept beyond the promised history, for askers whose watermark is a little old. */
    private static final long SLACK_MILLIS = 30_000;

    private final Identity identity;
    private final Store store;
    private final LongSupplier watermark;

    Upkeep(Identity identity, Store store, LongSupplier watermark) {
        this.identity = identity;
        this.store = store;
        this.watermark = watermark;
    }

    void run() {
        long history = identity.historyEpochs();
        long horizon = watermark.getAsLong() - history - Math.min(history, identity.epochs(SLACK_MILLIS));
        store.trim(horizon, identity.retention(watermark.getAsLong()));
        if (isSnapshotDue(horizon)) {
            store.takeSnapshot();
        }
    }

    private boolean isSnapshotDue(long horizon) {
        List<Stored> replay = store.log().span().between(store.snapshotEpoch(), store.lastEntryEpoch());
        long bytes = Stored.bytes(replay);
        boolean repays = bytes > LOG_BYTES_PER_TABLE_BYTE * store.memoryBytes();
        return replay.size() > MAX_ENTRIES
                || (repays && (bytes > MIN_LOG_BYTES || replay.getFirst().epoch() <= horizon));
    }
}
