package dev.tercet.platform;

import java.util.function.LongConsumer;

/**
 * Adds up what a node's large buffers hold of its heap. Each has a limit of its own, for fairness, but those limits come
 * to more than the heap. Each use has a part that is kept for it, so that none can shut another out, and all share the
 * rest. Counting cannot be refused: it takes what it needs, and the others give way. Thread-safe.
 */
public final class HeapBudget {
    public enum Use {
        /** The largest batch always fits in one token's half of this. */
        BATCHES(8, 32 << 20),
        /** So does the largest answer. */
        ANSWERS(16, 32 << 20),
        /** Other nodes' requests, and the replies to them. The largest reply must fit, since counting may wait for it. */
        CALLS(6, 16 << 20),
        READS(Long.MAX_VALUE, 0),
        ENCODING(Long.MAX_VALUE, 0),
        COUNTING(Long.MAX_VALUE, 0);

        private final long keptDivisor;
        private final long leastKeptBytes;

        Use(long keptDivisor, long leastKeptBytes) {
            this.keptDivisor = keptDivisor;
            this.leastKeptBytes = leastKeptBytes;
        }
    }

    /** The rest is for the passes, which have a fixed size, and for the libraries and the collector. */
    private static final double ACCOUNTED_SHARE = 0.75;

    /** Those take this much even of a small heap, where each large array also wastes up to a region of the collector. */
    private static final long LEAST_UNACCOUNTED_BYTES = 128 << 20;

    /** A real node's. Each simulated one has its own. */
    public static final HeapBudget OF_THIS_PROCESS =
            new HeapBudget(Runtime.getRuntime().maxMemory());

    private final long heapBytes;
    private final long[] held = new long[Use.values().length];

    /** What is neither held nor kept. Counting can make it negative. */
    private long sharedBytes;

    public HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
        sharedBytes = Math.min((long) (ACCOUNTED_SHARE * heapBytes), heapBytes - LEAST_UNACCOUNTED_BYTES);
        for (Use use : Use.values()) {
            sharedBytes -= keptBytes(use);
        }
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** The most that a use could hold just now, with what it already holds. */
    public synchronized long roomFor(Use use) {
        long ownBytes = Math.max(keptBytes(use), held[use.ordinal()]);
        return Math.max(keptBytes(use), ownBytes + sharedBytes);
    }

    public synchronized boolean tryTake(Use use, long bytes) {
        long fromShared = fromShared(use, bytes);
        if (fromShared > 0 && fromShared > sharedBytes) {
            return false;
        }
        take(use, bytes);
        return true;
    }

    /** For what cannot be refused. A negative amount is given back. */
    public synchronized void take(Use use, long bytes) {
        sharedBytes -= fromShared(use, bytes);
        held[use.ordinal()] += bytes;
    }

    /** For a buffer of counting, which says how much it holds whenever that changes. It holds nothing after the scope. */
    public LongConsumer gauge(Scope scope) {
        Gauge gauge = new Gauge();
        scope.ended().thenRun(gauge::end);
        return gauge;
    }

    private long fromShared(Use use, long bytes) {
        long before = held[use.ordinal()];
        return Math.max(keptBytes(use), before + bytes) - Math.max(keptBytes(use), before);
    }

    private long keptBytes(Use use) {
        return Math.max(use.leastKeptBytes, heapBytes / use.keptDivisor);
    }

    private final class Gauge implements LongConsumer {
        private long bytes;
        private boolean hasEnded;

        @Override
        public synchronized void accept(long now) {
            if (!hasEnded) {
                take(Use.COUNTING, now - bytes);
                bytes = now;
            }
        }

        synchronized void end() {
            accept(0);
            hasEnded = true;
        }
    }
}
