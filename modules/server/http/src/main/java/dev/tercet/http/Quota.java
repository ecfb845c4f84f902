package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashMap;
import java.util.Map;

/**
 * Something scarce, of which one token may hold no more than half, so that a greedy client leaves room for the rest.
 */
final class Quota {
    private final String what;
    private final long capacity;
    private final Map<String, Long> usedByToken = new HashMap<>();
    private long used;

    /** One request's part. Closing gives it all back. */
    final class Share implements AutoCloseable {
        private final String tokenId;
        private long held;

        private Share(String tokenId) {
            this.tokenId = tokenId;
        }

        /** Fails with BUFFERS_FULL. */
        void take(long amount) {
            change(tokenId, amount);
            held += amount;
        }

        @Override
        public void close() {
            change(tokenId, -held);
            held = 0;
        }
    }

    Quota(String what, long capacity) {
        this.what = what;
        this.capacity = capacity;
    }

    Share take(String tokenId, long amount) {
        Share share = new Share(tokenId);
        share.take(amount);
        return share;
    }

    synchronized double fullness() {
        return (double) used / capacity;
    }

    private synchronized void change(String tokenId, long amount) {
        long own = usedByToken.getOrDefault(tokenId, 0L) + amount;
        if (own > capacity / 2 || used + amount > capacity) {
            throw new TercetException(ErrorCode.BUFFERS_FULL, "this node has no room for more " + what + " just now");
        }
        used += amount;
        usedByToken.compute(tokenId, (_, _) -> own == 0 ? null : own);
    }
}
