package dev.tercet.workload;

import dev.tercet.workload.History.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The first stamp with which each of one site's records was saved. Batches may overlap, and leave gaps. */
final class RecordStamps {
    /** Ascending. The records from one bound up to the next share a stamp. */
    private final long[] bounds;

    private final long[] stamps;

    RecordStamps(List<Batch> saved) {
        bounds = LongStream.concat(
                        LongStream.of(0),
                        saved.stream()
                                .flatMapToLong(batch ->
                                        LongStream.of(batch.firstRecord(), batch.firstRecord() + batch.records())))
                .sorted()
                .distinct()
                .toArray();
        stamps = new long[bounds.length];
        Arrays.fill(stamps, Departures.NEVER);
        for (Batch batch : saved) {
            for (int i = rangeOf(batch.firstRecord()); bounds[i] < batch.firstRecord() + batch.records(); i++) {
                stamps[i] = Math.min(stamps[i], batch.stamp());
            }
        }
    }

    /** {@link Departures#NEVER} if it was not saved. */
    long of(long record) {
        return record >= bounds[bounds.length - 1] ? Departures.NEVER : stamps[rangeOf(record)];
    }

    private int rangeOf(long record) {
        int found = Arrays.binarySearch(bounds, record);
        return found >= 0 ? found : -found - 2;
    }
}
