package dev.tercet.platform;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.tuning.QueryTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One question's work on one node, within the {@link ReadBudget}. Once its {@link Caller} has gone, each method fails
 * with NO_REPLY. Just before the caller would give up, each fails with TOO_COSTLY if the read is costly, and otherwise
 * with OVERLOADED, since it is then the node that is slow.
 */
public final class Read {
    /** Work that is done offloaded, in one step or in many. */
    public interface Job {
        /** Returns about how many bytes it has gone through. */
        long step(int threads);

        default boolean isDone() {
            return true;
        }
    }

    private final Scheduler scheduler;
    private final Counters counters;
    private final QueryTuning tuning;
    private final ReadBudget budget;
    private final Caller caller;
    private final LongSupplier millisLeft;
    private int slices;

    Read(Platform platform, ReadBudget budget, Caller caller, LongSupplier millisLeft) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.tuning = platform.tuning().query();
        this.budget = budget;
        this.caller = caller;
        this.millisLeft = millisLeft;
    }

    /** One slice, which should be short. */
    public <T> T offload(Supplier<T> work) {
        return slice(1, () -> scheduler.offload(work));
    }

    public void offload(Runnable work) {
        offload(() -> {
            work.run();
            return true;
        });
    }

    /** Does the jobs in order, in as many slices as they take. */
    public void run(List<? extends Job> jobs) {
        run(jobs, 1);
    }

    /** The same for jobs that can use several threads. They get them once the read has proved to be long. */
    public void runInParallel(List<? extends Job> jobs) {
        run(jobs, budget.costlyThreads());
    }

    /**
     * For a slice that runs under a lock which counting takes too. It must neither wait for its turn with that lock, nor
     * for the lock with a thread. So it only waits its turn, and then runs on the thread that counting would have used.
     */
    public void awaitTurn() {
        slice(1, () -> true);
    }

    /** Waits for work that another read is doing. That is a long wait only if the work is costly. */
    public void await(Signal signal, BooleanSupplier condition) {
        if (!signal.await(() -> caller.hasGone() || condition.getAsBoolean(), millisLeft.getAsLong())) {
            throw expired(true);
        }
        caller.require();
    }

    /** Fails as the next slice would. A read that has waited for costly work is costly too. */
    public void requireAwaited(boolean isCostly) {
        caller.require();
        if (millisLeft.getAsLong() <= 0) {
            throw expired(isCostly);
        }
    }

    private void run(List<? extends Job> jobs, int mostThreads) {
        Deque<Job> left = new ArrayDeque<>(jobs);
        while (!left.isEmpty()) {
            int threads = isCostly() ? mostThreads : 1;
            slice(threads, () -> scheduler.offload(() -> step(left, threads)));
        }
    }

    private long step(Deque<Job> jobs, int threads) {
        long bytes = 0;
        while (!jobs.isEmpty() && bytes < tuning.sliceBytes * threads) {
            bytes += jobs.getFirst().step(threads);
            if (jobs.getFirst().isDone()) {
                jobs.removeFirst();
            }
        }
        return bytes;
    }

    private <T> T slice(int threads, Supplier<T> work) {
        requireAwaited(isCostly());
        long yieldMillis = Math.min(slices * tuning.yieldMillisPerSlice, tuning.maxYieldMillis);
        ReadBudget.Waiter waiter = budget.join(threads, isCostly(), yieldMillis);
        try {
            awaitTurn(waiter);
            caller.require();
            slices++;
            return work.get();
        } finally {
            budget.leave(waiter);
        }
    }

    private void awaitTurn(ReadBudget.Waiter waiter) {
        while (true) {
            try {
                scheduler.await(waiter.turn(), Math.clamp(millisLeft.getAsLong(), 1, tuning.stuckSliceMillis / 2));
                return;
            } catch (TercetException late) {
                if (millisLeft.getAsLong() <= 0) {
                    throw expired(isCostly());
                }
                budget.passStuckSlices();
            }
        }
    }

    private boolean isCostly() {
        return slices >= tuning.ordinarySlices;
    }

    boolean isAwaited() {
        return !caller.hasGone() && millisLeft.getAsLong() > 0;
    }

    private TercetException expired(boolean isCostly) {
        counters.increment(Counter.READS_GIVEN_UP);
        return isCostly
                ? new TercetException(
                        ErrorCode.TOO_COSTLY,
                        "this question takes more work than there is room for just now; ask again, or ask for less")
                : new TercetException(ErrorCode.OVERLOADED, "a read did not get its turn in time");
    }
}
