package dev.tercet.client;

import java.util.concurrent.atomic.AtomicLong;

/** How new a client's answers must be. Thread-safe. */
final class LeastWatermark {
    private static final long LONGEST_EPOCH_MILLIS = 1_000;

    private final AtomicLong seen = new AtomicLong();
    private final AtomicLong required = new AtomicLong();

    void see(long watermark) {
        seen.accumulateAndGet(watermark, Math::max);
    }

    void require(long stamp) {
        required.accumulateAndGet(stamp, Math::max);
    }

    long get() {
        return Math.max(seen.get(), required.get());
    }

    /** A restored cluster's feed ends in the epoch before a T that stands still. It may not end before a required stamp. */
    long forFrozenFeed() {
        return Math.max(seen.get() - LONGEST_EPOCH_MILLIS, required.get());
    }
}
