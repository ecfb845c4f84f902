package dev.tercet.tally;

import java.util.List;
import java.util.function.LongSupplier;

/** Decides when a store takes a new snapshot, and how much history it keeps. */
final class Upkeep {
    /** A snapshot is due when the log has grown by three times the table's size, so snapshots add a third to the writes. */
    private static final int LOG_BYTES_PER_TABLE_BYTE = 3;

    /** A shorter log is replayed so quickly that a snapshot is taken only for its age. */
    private static final long MIN_LOG_BYTES = 64 << 20;

    private final Identity identity;
    private final Store store;
    private final LongSupplier watermark;
    private final LongSupplier oldestExported;
    private final LongSupplier folded;

    /** @param folded the entries after this epoch are still needed for the {@link Days} */
    Upkeep(Store store, LongSupplier watermark, LongSupplier oldestExported, LongSupplier folded) {
        this.folded = folded;
        this.oldestExported = oldestExported;
        this.identity = store.identity();
        this.store = store;
        this.watermark = watermark;
    }

    void run() {
        long history = identity.historyEpochs();
        long horizon =
                watermark.getAsLong() - history - Math.min(history, identity.epochs(store.tuning().historySlackMillis));
        horizon = Math.min(horizon, oldestExported.getAsLong() - 1);
        store.trim(Math.min(horizon, folded.getAsLong()), identity.retention(watermark.getAsLong()));
        if (isSnapshotDue(horizon)) {
            store.takeSnapshot();
        }
    }

    /** Age is a reason too: the log cannot be trimmed past the snapshot, and both may name somebody who has left. */
    private boolean isSnapshotDue(long horizon) {
        List<Stored> replay = store.log().span().between(store.snapshotEpoch(), store.lastEntryEpoch());
        long bytes = Stored.bytes(replay);
        return replay.size() > store.tuning().maxEntriesSinceSnapshot
                || bytes > Math.max(MIN_LOG_BYTES, LOG_BYTES_PER_TABLE_BYTE * store.tableBytes())
                || (!replay.isEmpty() && replay.getFirst().epoch() <= horizon)
                || (store.snapshotNamesTheForgotten() && store.snapshotEpoch() <= horizon);
    }
}
