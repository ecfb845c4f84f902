package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One process, from its start to its death. Whatever happens to it arrives through {@link #post}. */
final class FakeScheduler implements Scheduler {
    private static final long OFFLOAD_MICROS = 1_000;
    private static final long WAKE_MICROS = 40;

    /** About what a calm rented machine shows. */
    private static final long WAKE_DELAY_MICROS = 100;

    final Loop loop;
    final String name;
    final FakeScope root = new FakeScope(this, null);
    private final LongSupplier wallClock;
    private final Consumer<String> onHalt;
    private final RandomGenerator random;
    private long monotonicOriginMillis;
    private final List<Runnable> missedWhilePaused = new ArrayList<>();
    int slowness = 1;
    double processorLoad;
    private boolean alive = true;
    private boolean paused;
    private int pauses;

    FakeScheduler(Loop loop, String name, LongSupplier wallClock, Consumer<String> onHalt) {
        this.onHalt = onHalt;
        this.loop = loop;
        this.name = name;
        this.wallClock = wallClock;
        this.random = loop.random.split();
        this.monotonicOriginMillis = loop.random.nextLong(1L << 32);
    }

    @Override
    public long monotonicMillis() {
        return monotonicOriginMillis + loop.nowMicros() / 1000;
    }

    @Override
    public String bootId() {
        return Long.toString(monotonicOriginMillis);
    }

    /** For a machine that has kept its power since the earlier process. */
    void keepClockOf(FakeScheduler earlier) {
        monotonicOriginMillis = earlier.monotonicOriginMillis;
    }

    @Override
    public long wallMillis() {
        return wallClock.getAsLong();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
        Task task = waitingTask();
        if (!future.isDone()) {
            Runnable wake = task.waker();
            future.whenComplete((_, _) -> soon(wake));
            postMillis(timeoutMillis, wake);
            task.giveWay();
            throwIfCancelled(task);
            if (!future.isDone()) {
                throw new TercetException(ErrorCode.NO_REPLY, "no reply within " + timeoutMillis + " ms");
            }
        }
        return Futures.valueOf(future);
    }

    @Override
    public void sleep(long millis) {
        Task task = waitingTask();
        postMillis(millis, task.waker());
        task.giveWay();
        throwIfCancelled(task);
    }

    @Override
    public long wakeDelayMicros() {
        return slowness * WAKE_DELAY_MICROS;
    }

    @Override
    public double processorLoad() {
        return processorLoad;
    }

    /** The work takes no time itself. Other tasks run both before and after it, as they would beside it. */
    @Override
    public <T> T offload(Supplier<T> work) {
        return offloadUntil(work, Long.MAX_VALUE);
    }

    @Override
    public <T> T offload(Supplier<T> work, long timeoutMillis) {
        return offloadUntil(work, loop.nowMicros() + Math.min(timeoutMillis, FOREVER / 4000) * 1000);
    }

    private <T> T offloadUntil(Supplier<T> work, long endMicros) {
        Task task = waitingTask();
        task.offloaded = true;
        try {
            linger(task, endMicros);
            try {
                return work.get();
            } finally {
                linger(task, endMicros);
                throwIfCancelled(task);
            }
        } finally {
            task.offloaded = false;
        }
    }

    /** Makes offloaded work wait for its device. A test that calls the disk directly does not wait. */
    void blockOffloadedWork(long micros) {
        Task task = loop.running;
        if (micros > 0 && alive && task != null && task.offloaded) {
            post(micros, task.waker());
            task.giveWay();
        }
    }

    @Override
    public void block(long millis) {
        if (loop.running == null || !loop.running.offloaded) {
            throw new IllegalStateException("only offloaded work of " + name + " can block");
        }
        blockOffloadedWork(millis * 1000);
        if (!alive) {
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
        if (alive) {
            onHalt.accept(reason);
        }
        return new Cancelled();
    }

    private void linger(Task task, long endMicros) {
        boolean isLate = false;
        if (alive) {
            long micros = loop.skewedMicros(slowness * OFFLOAD_MICROS);
            long leftMicros = Math.max(1, endMicros - loop.nowMicros());
            isLate = micros > leftMicros;
            post(Math.min(micros, leftMicros), task.waker());
            task.giveWay();
        }
        if (!alive) {
            throw new Cancelled();
        }
        if (isLate) {
            throwIfCancelled(task);
            throw new TercetException(ErrorCode.NO_REPLY, "the work has not ended in time");
        }
    }

    private Task waitingTask() {
        Task task = loop.running;
        if (task == null || task.scheduler != this) {
            throw new IllegalStateException("only a task of " + name + " can wait on its scheduler");
        }
        if (task.offloaded) {
            throw new IllegalStateException("offloaded work cannot wait on the scheduler");
        }
        throwIfCancelled(task);
        return task;
    }

    private static void throwIfCancelled(Task task) {
        if (task.scope.isClosed()) {
            throw new Cancelled();
        }
    }

    /** Tasks that become ready together run in any order, as threads would. */
    void soon(Runnable action) {
        post(loop.random.nextLong(WAKE_MICROS), action);
    }

    void postMillis(long delayMillis, Runnable action) {
        if (delayMillis < FOREVER / 4000) {
            post(Math.max(1, delayMillis * 1000), action);
        }
    }

    void post(long delayMicros, Runnable action) {
        loop.after(delayMicros, () -> accept(action));
    }

    /** Acts now, or when the pause ends, or never if the process is dead. */
    void accept(Runnable action) {
        if (alive && paused) {
            missedWhilePaused.add(action);
        } else if (alive) {
            action.run();
        }
    }

    boolean isAlive() {
        return alive;
    }

    boolean isPaused() {
        return paused;
    }

    int pauses() {
        return pauses;
    }

    void pause() {
        pauses++;
        paused = true;
    }

    void resume() {
        paused = false;
        missedWhilePaused.forEach(this::soon);
        missedWhilePaused.clear();
    }

    void kill() {
        alive = false;
        missedWhilePaused.clear();
        root.close();
        if (loop.running == null) {
            root.unwind();
        } else {
            loop.after(0, root::unwind);
        }
    }
}
