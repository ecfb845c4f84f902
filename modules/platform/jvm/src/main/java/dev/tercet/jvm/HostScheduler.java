package dev.tercet.jvm;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Workers;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each task on a virtual thread. One fair lock is the turn, so tasks see each other's changes and never overlap.
 * Offloaded work gets platform threads, which the operating system preempts, so it cannot starve a heartbeat.
 */
public final class HostScheduler implements Scheduler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HostScheduler.class);
    private static final ThreadLocal<HostTask> CURRENT = new ThreadLocal<>();
    private static final long LONG_TURN_MILLIS = 500;
    private static final long WARNING_GAP_MILLIS = 30_000;
    private static final long CLOSE_SECONDS = 5;
    private static final int MAX_OFFLOADS = 256;
    private static final int HALT_STATUS = 70;

    private static final String BOOT_ID = readBootId();

    private final ReentrantLock turn = new ReentrantLock(true);
    private final HostScope root = new HostScope(this, null);
    private final ExecutorService workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("work-", 0).factory());
    private final Semaphore offloads = new Semaphore(MAX_OFFLOADS, true);
    private final Alarms alarms = new Alarms();
    private final ProcessorLoad processorLoad = new ProcessorLoad();
    private final RandomGenerator random = new Random();
    private final LongSupplier clockOffsetMillis;
    private final Runnable halt;
    private volatile long turnTakenMillis;
    private long quietUntilMillis = Long.MIN_VALUE;

    /** @param clockOffsetMillis added to the wall clock, so that fault tests can make it wrong */
    public HostScheduler(LongSupplier clockOffsetMillis) {
        this(clockOffsetMillis, () -> Runtime.getRuntime().halt(HALT_STATUS));
    }

    HostScheduler(LongSupplier clockOffsetMillis, Runnable halt) {
        this.clockOffsetMillis = clockOffsetMillis;
        this.halt = halt;
        Carriers.watch();
    }

    /**
     * Has all of this process's virtual threads share one carrier, unless the JVM was told otherwise. Tasks take turns
     * anyway, so a second carrier only costs a system call whenever the turn passes. It must come before the first
     * virtual thread.
     */
    public static void useOneCarrier() {
        System.getProperties().putIfAbsent("jdk.virtualThreadScheduler.parallelism", "1");
    }

    /** The scope of the whole node. It and its children may be used from any thread. */
    public Scope scope() {
        return root;
    }

    @Override
    public long monotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public long turnMillis() {
        return turn.isHeldByCurrentThread() ? turnTakenMillis : monotonicMillis();
    }

    /** When any task last took the turn. */
    long lastTurnMillis() {
        return turnTakenMillis;
    }

    /** On Linux, {@link System#nanoTime} counts from the machine's start. */
    @Override
    public String bootId() {
        return BOOT_ID;
    }

    private static String readBootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException unknown) {
            return UUID.randomUUID().toString();
        }
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis() + clockOffsetMillis.getAsLong();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** Blocks in {@code get}, which unlike a callback leaves nothing behind on a future that outlives the wait. */
    @Override
    public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
        HostTask task = waitingTask();
        if (!future.isDone()) {
            waitFor(task, timeoutMillis, false, () -> {
                try {
                    future.get();
                } catch (ExecutionException | CancellationException outcome) {
                    // The task looks at the future again once it has the turn.
                }
            });
            if (!future.isDone()) {
                throw new TercetException(ErrorCode.NO_REPLY, "no reply within " + timeoutMillis + " ms");
            }
        }
        return valueOf(future);
    }

    @Override
    public boolean awaitWaking(CompletableFuture<Boolean> waking, long timeoutMillis) {
        if (timeoutMillis == FOREVER) {
            return await(waking);
        }
        Future<?> alarm = alarms.set(() -> waking.complete(false), timeoutMillis, false);
        try {
            return await(waking);
        } finally {
            alarm.cancel(false);
        }
    }

    @Override
    public void sleep(long millis) {
        waitFor(waitingTask(), millis, false, HostScheduler::parkUntilWoken);
    }

    @Override
    public void sleepExactly(long millis) {
        waitFor(waitingTask(), millis, true, HostScheduler::parkUntilWoken);
    }

    @Override
    public long wakeDelayMicros() {
        return alarms.delayNanos() / 1_000;
    }

    @Override
    public double processorLoad() {
        return processorLoad.share();
    }

    /** Unlike the JDK's ways to wait, it makes no exception when it is interrupted. */
    private static void parkUntilWoken() {
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.park();
        }
    }

    private void waitFor(HostTask task, long millis, boolean isExact, HostTask.Wait wait) {
        withoutTurn(() -> task.block(() -> {
            Future<?> alarm = millis == FOREVER ? null : alarms.set(task.alarm(), millis, isExact);
            try {
                wait.run();
            } finally {
                if (alarm != null) {
                    alarm.cancel(false);
                }
            }
        }));
    }

    @Override
    public <T> T offload(Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        withoutTurn(() -> {
            offloads.acquireUninterruptibly();
            result.completeAsync(work, workers).handle((_, _) -> null).join();
            offloads.release();
        });
        return valueOf(result);
    }

    @Override
    public <T> T offload(Supplier<T> work, long timeoutMillis) {
        return await(root.async(() -> offload(work)), timeoutMillis);
    }

    @Override
    public Workers workers(int threads) {
        return new Workers(threads);
    }

    @Override
    public void block(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        if (root.isClosed()) {
            throw new Cancelled();
        }
    }

    @Override
    public Caller caller() {
        return waitingTask().caller;
    }

    @Override
    public void workFor(Caller caller) {
        waitingTask().caller = caller;
    }

    @Override
    public Cancelled halt(String reason) {
        // Whatever has gone wrong may block the log too.
        Future<?> unlogged = alarms.set(halt, TimeUnit.SECONDS.toMillis(CLOSE_SECONDS), true);
        try {
            LOG.error("Halting: {}", reason);
        } finally {
            unlogged.cancel(false);
            halt.run();
        }
        return new Cancelled();
    }

    /** Lets other tasks run while the caller does something that touches no protocol state. */
    void withoutTurn(Runnable action) {
        HostTask task = waitingTask();
        giveTurn(task);
        try {
            action.run();
        } finally {
            takeTurn();
        }
        task.throwIfCancelled();
    }

    private HostTask waitingTask() {
        if (!turn.isHeldByCurrentThread()) {
            throw new IllegalStateException("only a task of this node can wait on its scheduler");
        }
        HostTask task = CURRENT.get();
        task.throwIfCancelled();
        return task;
    }

    /** The whole life of a task's thread. */
    void run(HostTask task, Runnable body) {
        CURRENT.set(task);
        takeTurn();
        try {
            body.run();
        } catch (Cancelled unwound) {
            // The ordinary end of a task whose scope has closed.
        } catch (Throwable broken) {
            haltFor(task, broken);
        } finally {
            giveTurn(task);
        }
    }

    private void haltFor(HostTask task, Throwable broken) {
        try {
            LOG.error("Halting rather than miscount: task '{}' broke an invariant", task.name(), broken);
        } finally {
            halt.run();
        }
    }

    private void takeTurn() {
        turn.lock();
        turnTakenMillis = monotonicMillis();
    }

    private void giveTurn(HostTask task) {
        long heldMillis = monotonicMillis() - turnTakenMillis;
        // On a starved machine every task is slow, and one line says so as well as a thousand.
        boolean warn = heldMillis > LONG_TURN_MILLIS && turnTakenMillis >= quietUntilMillis;
        if (warn) {
            quietUntilMillis = turnTakenMillis + WARNING_GAP_MILLIS;
        }
        turn.unlock();
        if (warn) {
            LOG.warn(
                    "This node stood still for {} ms in task '{}'; is the machine short of CPU or memory?",
                    heldMillis,
                    task.name());
        }
    }

    private static <T> T valueOf(CompletableFuture<T> future) {
        if (future.state() != Future.State.FAILED) {
            return future.join();
        }
        switch (future.exceptionNow()) {
            case RuntimeException failure -> throw failure;
            case Error failure -> throw failure;
            case Throwable checked -> throw new CompletionException(checked);
        }
    }

    /** Cancels every task, and gives them a few seconds to unwind. */
    @Override
    public void close() {
        root.close();
        root.ended()
                .copy()
                .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
                .join();
        workers.shutdown();
        alarms.close();
    }
}
