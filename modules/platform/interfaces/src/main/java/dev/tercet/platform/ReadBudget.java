package dev.tercet.platform;

import dev.tercet.platform.tuning.QueryTuning;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The threads that all reads on a node share, so that questions cannot take the machine from counting. A {@link Read}
 * works in short slices, and waits for a thread before each. A read that has had a few slices is <i>costly</i>: it lets
 * newer reads go first, and never gets the last thread. A slice that is stuck, as on a bad sector, gives its thread up.
 */
public final class ReadBudget {
    record Waiter(long dueMillis, long number, int threads, boolean isCostly, CompletableFuture<Void> turn) {}

    private static final Comparator<Waiter> ORDER =
            Comparator.comparingLong(Waiter::dueMillis).thenComparingLong(Waiter::number);

    /** An ordinary page of contacts takes less, and so never waits behind a large read. */
    private static final long UNRESERVED_BYTES = 128 << 10;

    private final Platform platform;
    private final QueryTuning tuning;
    private final HeapRoom heap;
    private final int costlyThreads;
    private final int allThreads;
    private final NavigableSet<Waiter> ordinary = new TreeSet<>(ORDER);
    private final NavigableSet<Waiter> costly = new TreeSet<>(ORDER);

    /** Since when each slice has had its threads, the earliest first. */
    private final SequencedMap<Waiter, Long> running = new LinkedHashMap<>();

    private int stuck;
    private int busy;
    private int busyWithCostly;
    private long waiters;

    public ReadBudget(Platform platform) {
        this.platform = platform;
        this.tuning = platform.tuning().query();
        this.heap = new HeapRoom(
                platform.scheduler(),
                platform.heap(),
                HeapBudget.Use.READS,
                platform.heapBytes() / tuning.readsHeapDivisor);
        this.costlyThreads = Math.max(1, platform.threads() / 3);
        this.allThreads = Math.max(costlyThreads + 1, platform.threads() / 2);
    }

    /** @param timeoutMillis the caller's. The read ends a little sooner, so that the caller still hears why. */
    public Read begin(long timeoutMillis) {
        Scheduler scheduler = platform.scheduler();
        long deadlineMillis = scheduler.monotonicMillis() + timeoutMillis - tuning.replyMillis;
        return new Read(platform, this, scheduler.caller(), () -> deadlineMillis - scheduler.monotonicMillis());
    }

    /** Reserves the heap for the work, unless it is so little that the limits on the number of reads cover it. */
    public <T> T holding(HeapRoom.Level level, long bytes, Read read, Supplier<T> work) {
        return bytes <= UNRESERVED_BYTES ? work.get() : heap.holding(level, bytes, read, work);
    }

    public HeapRoom heap() {
        return heap;
    }

    int costlyThreads() {
        return costlyThreads;
    }

    /** Joins the queue. The read must {@link #leave}, whether or not its turn has come. */
    Waiter join(int threads, boolean isCostly, long yieldMillis) {
        long dueMillis = platform.scheduler().monotonicMillis() + yieldMillis;
        Waiter waiter = new Waiter(dueMillis, waiters++, threads, isCostly, new CompletableFuture<>());
        queueOf(waiter).add(waiter);
        passStuckSlices();
        return waiter;
    }

    void leave(Waiter waiter) {
        if (running.remove(waiter) != null) {
            count(waiter, -1);
        } else if (!queueOf(waiter).remove(waiter)) {
            stuck--;
        }
        admit();
    }

    void passStuckSlices() {
        long latestMillis = platform.scheduler().monotonicMillis() - tuning.stuckSliceMillis;
        while (stuck < tuning.mostStuckSlices
                && !running.isEmpty()
                && running.firstEntry().getValue() <= latestMillis) {
            count(running.pollFirstEntry().getKey(), -1);
            stuck++;
        }
        admit();
    }

    private void admit() {
        while (busy < allThreads) {
            Waiter next = ordinary.isEmpty() ? null : ordinary.first();
            if (!costly.isEmpty()
                    && busyWithCostly + costly.first().threads <= costlyThreads
                    && (next == null || ORDER.compare(costly.first(), next) < 0)) {
                next = costly.first();
            }
            if (next == null || busy + next.threads > allThreads) {
                return;
            }
            queueOf(next).remove(next);
            running.put(next, platform.scheduler().monotonicMillis());
            count(next, 1);
            next.turn.complete(null);
        }
    }

    private void count(Waiter waiter, int sign) {
        busy += sign * waiter.threads;
        busyWithCostly += waiter.isCostly ? sign * waiter.threads : 0;
    }

    private NavigableSet<Waiter> queueOf(Waiter waiter) {
        return waiter.isCostly ? costly : ordinary;
    }
}
