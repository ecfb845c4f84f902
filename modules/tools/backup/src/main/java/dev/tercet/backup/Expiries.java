package dev.tercet.backup;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import java.util.List;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;

/**
 * Dates the edges that expired between a backup's watermark and the reading of their ages. An edge that has left by some
 * moment was last seen at least a window before it, unless it was erased or the window was changed.
 *
 * @param goneBy the watermark of a second reading of the edges
 * @param retention as it was after that reading, and so are the erasures
 */
record Expiries(AgeCode ages, long goneBy, Privacy.Retention retention, Privacy.OrderPage erasures) {
    /**
     * Gives the latest stamp at which an edge without an age may have been seen. It must be asked in ascending order.
     *
     * @param left the edges of the second reading
     */
    LongBinaryOperator lastSeen(Pairs left) {
        long ofExpired =
                hasWindowChanged() ? ages.watermark() : Math.min(ages.watermark(), goneBy - 1_000 * ages.retentionS());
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
                return isLeft || isErased(smaller) || isErased(larger) ? ages.watermark() : ofExpired;
            }

            private boolean isErased(long number) {
                return !erased.isEmpty() && erased.contains(Privacy.fingerprint(erasures.salt(), number));
            }
        };
    }

    private boolean hasWindowChanged() {
        List<RetentionPolicy.Era> eras = retention.eras();
        for (RetentionPolicy.Era era : eras.reversed()) {
            if (era.seconds() != ages.retentionS()) {
                return true;
            } else if (era.from() >= 0 && era.from() - 1 <= ages.watermark() / retention.epochMs()) {
                return false;
            }
        }
        return true;
    }
}
