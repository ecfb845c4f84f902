package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.function.LongSupplier;

/**
 * <b>A lane stamps only so many records into one epoch.</b> A graph's leader holds its share of an epoch on the heap,
 * and does so again at every replay. An empty epoch takes a batch of any size, so no batch waits for ever.
 */
final class EpochLimit {
    private final long limit;
    private final LongSupplier openEpoch;
    private long epoch;
    private long taken;

    /** @param openEpoch the one that a batch would be stamped into now */
    EpochLimit(AdmissionTuning tuning, int parts, LongSupplier openEpoch) {
        this.limit = Math.max(tuning.minEpochRecords, parts * tuning.epochRecordsPerPart);
        this.openEpoch = openEpoch;
    }

    long records() {
        return limit;
    }

    boolean hasRoom(int records) {
        return taken + records <= limit || openEpoch.getAsLong() > epoch;
    }

    void add(long into, int records) {
        taken = into == epoch ? taken + records : records;
        epoch = into;
    }
}
