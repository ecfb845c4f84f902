package dev.tercet.backup;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;

/**
 * Dates the edges that expired between a backup's watermark and the reading of their ages. An edge that has left by some
 * moment was last seen at least a window before it, unless it was erased.
 *
 * @param goneBy the watermark of a later reading of the edges, or the backup's own if T has not moved
 * @param retention as it was after that reading, and so are the erasures
 */
record Expiries(AgeCode ages, long goneBy, Privacy.Retention retention, Privacy.OrderPage erasures) {
    /**
     * Gives the latest stamp at which an edge without an age may have been seen, or {@link AgeCode#UNKNOWN}. It must
     * be asked in ascending order.
     *
     * @param left the edges of the later reading
     */
    LongBinaryOperator lastSeen(Pairs left) {
        long ofExpired = goneBy > ages.watermark() ? lastSeenIfExpired() : AgeCode.UNKNOWN;
        Set<String> erased = erasures.erasures().stream()
                .filter(order -> order.done() > ages.watermark())
                .flatMap(order -> order.fingerprints().stream())
                .collect(Collectors.toSet());
        return new LongBinaryOperator() {
            private boolean hasMore = left.next();

            @Override
            public long applyAsLong(long smaller, long larger) {
                while (hasMore && left.compareTo(smaller, larger) < 0) {
                    hasMore = left.next();
                }
                boolean isLeft = hasMore && left.compareTo(smaller, larger) == 0;
                if (isErased(smaller) || isErased(larger)) {
                    return ages.watermark();
                }
                return isLeft ? AgeCode.UNKNOWN : ofExpired;
            }

            private boolean isErased(long number) {
                return !erased.isEmpty() && erased.contains(Privacy.fingerprint(erasures.salt(), number));
            }
        };
    }

    /** An edge that a shorter window than the backup's has taken may have been of any age. */
    private long lastSeenIfExpired() {
        long latest = AgeCode.UNKNOWN;
        long end = goneBy;
        for (RetentionPolicy.Era era : retention.eras().reversed()) {
            long start = era.from() * retention.epochMs();
            if (start <= end && era.seconds() > 0) {
                if (era.seconds() < ages.retentionS()) {
                    return AgeCode.UNKNOWN;
                }
                latest = Math.max(latest, end - 1_000 * era.seconds());
            }
            if (era.from() >= 0) {
                if (start - retention.epochMs() <= ages.watermark()) {
                    return Math.min(latest, ages.watermark());
                }
                end = Math.min(end, start);
            }
        }
        return AgeCode.UNKNOWN;
    }
}
