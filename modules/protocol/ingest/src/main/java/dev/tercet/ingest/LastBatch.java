package dev.tercet.ingest;

import dev.tercet.log.LogReader;
import dev.tercet.log.LogRecord;
import dev.tercet.log.ReadableLog;

/** Tells whether a lane has saved anything after an epoch, under this leader or an earlier one. */
final class LastBatch {
    private final ReadableLog log;

    /** The epoch that the last leader left open. */
    private final long inherited;

    private long own;

    LastBatch(ReadableLog log) {
        this.log = log;
        inherited = log.mark() + 1;
    }

    void confirmed(long epoch) {
        own = epoch;
    }

    /** It reads what earlier leaders have written since that epoch, and fails as {@link LogReader#next} does. */
    boolean isAfter(long epoch) {
        if (own > epoch || inherited <= epoch) {
            return own > epoch;
        }
        LogReader reader = log.read(epoch);
        for (LogRecord record; (record = reader.next()) != null && record.mark() < inherited; ) {
            if (!StoredBatch.isSeal(record)) {
                return true;
            }
        }
        return false;
    }
}
