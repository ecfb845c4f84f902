package dev.tercet.platform;

import dev.tercet.model.TercetException;
import dev.tercet.model.Workers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Time and waiting for protocol code.
 *
 * <p>A node's tasks take turns: only one runs at a time, and it yields only inside {@link #await}, {@link #sleep}
 * and {@link #offload}. So protocol state needs no locks, but may have changed after any of the three. Each of them
 * throws {@link Cancelled} once the calling task's scope is closed.
 *
 * <p>Futures may be completed by any thread, so protocol code awaits them and attaches no callback that touches its
 * state.
 *
 * <p>A sleep or a timeout of 50 ms or more may last up to 25 ms longer, so that a node's timers ring together.
 */
public interface Scheduler {
    long FOREVER = Long.MAX_VALUE;

    /** Never jumps, and has a meaning only together with {@link #bootId}. */
    long monotonicMillis();

    /**
     * {@link #monotonicMillis} as of the start of the calling task's turn. What is judged by it, such as whether a peer is
     * alive, stays the same until the task yields, even if the process is paused meanwhile.
     */
    default long turnMillis() {
        return monotonicMillis();
    }

    /** Names this start of the machine. Processes that have the same one share their monotonic clock. */
    String bootId();

    /** The time of day on this machine's clock. It may be wrong by hours. */
    long wallMillis();

    RandomGenerator random();

    /**
     * Returns the future's value, or throws its exception unwrapped. A future that is already done does not yield.
     *
     * @throws TercetException NO_REPLY if the time runs out
     */
    <T> T await(CompletableFuture<T> future, long timeoutMillis);

    /**
     * Waits for a future that only this task awaits, and that others complete with true. Returns false if the time runs
     * out, which is much cheaper than the exception of {@link #await}.
     */
    default boolean awaitWaking(CompletableFuture<Boolean> waking, long timeoutMillis) {
        try {
            return await(waking, timeoutMillis);
        } catch (TercetException timedOut) {
            return false;
        }
    }

    void sleep(long millis);

    /** For the few sleeps whose lateness would add to the age of every answer. */
    default void sleepExactly(long millis) {
        sleep(millis);
    }

    /** How late a sleeping thread has lately woken on average, or 0 if that is not known. A few long stalls count for little. */
    default long wakeDelayMicros() {
        return 0;
    }

    /** The share of the last moments in which the machine's processors were busy, whoever used them. */
    default double processorLoad() {
        return 0;
    }

    /** Runs computation or disk I/O while other tasks go on. Cancellation waits for the work to end. */
    <T> T offload(Supplier<T> work);

    /** For work that changes nothing, and so may be abandoned. It throws NO_REPLY if the work has not ended in time. */
    <T> T offload(Supplier<T> work, long timeoutMillis);

    /** With which offloaded work may spread over up to so many threads. A simulation has only one. */
    default Workers workers(int threads) {
        return Workers.ONE;
    }

    /** Pauses offloaded work, which cannot use {@link #sleep}. */
    void block(long millis);

    /**
     * Ends the process at once, as a crash would, so that its supervisor restarts it. Any thread may call this. Write
     * {@code throw scheduler.halt(reason)}: a simulated process unwinds through the error that is returned.
     */
    Cancelled halt(String reason);

    /** Who waits for the present task. Unless it has been given one, that is somebody who never goes. */
    Caller caller();

    void workFor(Caller caller);

    /** For a share of the present task's work that is done by another task. */
    default <T> Supplier<T> forSameCaller(Supplier<T> share) {
        Caller caller = caller();
        return () -> {
            workFor(caller);
            return share.get();
        };
    }

    default void offload(Runnable work) {
        offload(() -> {
            work.run();
            return null;
        });
    }

    default <T> T await(CompletableFuture<T> future) {
        return await(future, FOREVER);
    }
}
