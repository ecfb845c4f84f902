package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * A limit on a resource that requests hold while they run. One holder, which is a token or a client's address, may take at most half, so that a greedy client leaves room for the rest.
 */
final class Quota {
    private final String what;
    private final long capacity;
    private final LongPredicate charge;
    private final LongSupplier room;
    private final Map<String, Long> usedByHolder = new HashMap<>();
    private long used;

    /** What one request holds. Closing it releases all of that. */
    final class Share implements AutoCloseable {
        private final String holder;
        private long held;

        private Share(String holder) {
            this.holder = holder;
        }

        /** Fails with BUFFERS_FULL. */
        void take(long amount) {
            if (amount != 0) {
                change(holder, amount);
                held += amount;
            }
        }

        /** Holds this much in all, or the holder's whole half if that is less. Fails with BUFFERS_FULL. */
        void growTo(long amount) {
            if (amount > held) {
                take(Math.max(0, Math.min(amount, mostForOne()) - held));
            }
        }

        @Override
        public void close() {
            take(-held);
        }
    }

    Quota(String what, long capacity) {
        this(what, capacity, _ -> true, () -> capacity);
    }

    /** A quota of bytes, which shrinks while the node's other buffers hold the heap. So does one holder's half. */
    Quota(String what, long bytes, HeapBudget heap, HeapBudget.Use use) {
        this(what, bytes, change -> heap.tryTake(use, change), () -> Math.min(bytes, heap.roomFor(use)));
    }

    /** @param charge is told of every change, and may refuse an increase */
    private Quota(String what, long capacity, LongPredicate charge, LongSupplier room) {
        this.room = room;
        this.charge = charge;
        this.what = what;
        this.capacity = capacity;
    }

    Share take(String holder, long amount) {
        Share share = new Share(holder);
        share.take(amount);
        return share;
    }

    long mostForOne() {
        return room.getAsLong() / 2;
    }

    synchronized double fullness() {
        return (double) used / capacity;
    }

    /** Fails with BUFFERS_FULL if the amount does not fit into the holder's own half. */
    synchronized void requireRoomOf(String holder, long amount) {
        if (usedByHolder.getOrDefault(holder, 0L) + amount > mostForOne()) {
            throw full();
        }
    }

    private TercetException full() {
        return new TercetException(ErrorCode.BUFFERS_FULL, "this node has no room for more " + what + " just now");
    }

    private synchronized void change(String holder, long amount) {
        long own = usedByHolder.getOrDefault(holder, 0L) + amount;
        if ((amount > 0 && own > mostForOne()) || used + amount > capacity || !charge.test(amount)) {
            throw full();
        }
        used += amount;
        usedByHolder.compute(holder, (_, _) -> own == 0 ? null : own);
    }
}
