package dev.tercet.workload;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a run went. A figure is null if the run gives no way to measure it.
 *
 * @param warmUpS the start of the run, which the delays leave out
 * @param visibleMs from when a batch was due until an analyst held an answer that includes it
 * @param staleMs an answer's age on arrival; its maximum also covers the time in which nobody answered
 * @param wanCopiesAtMost WAN bytes over the bytes of one packed copy, so credits and control traffic count as copies
 * @param repeats the share of records that added no edge, by the cluster's answers
 * @param largestDegree among the watched subscribers, who include the busiest
 */
public record Figures(
        Spec.Kind workload,
        long records,
        long recordsPerS,
        long refusals,
        long unsavedRecords,
        long answers,
        long unanswered,
        int warmUpS,
        @Nullable Spread visibleMs,
        @Nullable Spread ackMs,
        @Nullable Spread answerMs,
        @Nullable Spread staleMs,
        @Nullable Double wanBytesPerRecord,
        @Nullable Double wanCopiesAtMost,
        long triangles,
        long edges,
        long memoryBytes,
        @Nullable Double repeats,
        long largestDegree,
        double trianglesPerEdge,
        Mix mix,
        List<String> problems) {
    public record Spread(long p50, long p99, long max) {
        static @Nullable Spread of(LongStream values) {
            long[] sorted = values.sorted().toArray();
            return sorted.length == 0
                    ? null
                    : new Spread(
                            sorted[(sorted.length - 1) / 2],
                            sorted[Math.ceilDiv(sorted.length * 99, 100) - 1],
                            sorted[sorted.length - 1]);
        }
    }

    /**
     * One second of a run: what was acknowledged in it, the worst delays of the batches due in it, and its worst
     * staleness.
     */
    public record Second(long second, long records, long refusals, long ackMaxMs, long visibleMaxMs, long staleMaxMs) {}
}
