package dev.tercet.fakes;

import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;

/** Blocking code on a stack of its own, which the loop's one thread enters and leaves. */
final class Task {
    private static final ContinuationScope TASKS = new ContinuationScope("tercet");

    final String name;
    final FakeScope scope;
    final FakeScheduler scheduler;
    private final Loop loop;
    private final Continuation continuation;

    /** Numbers the waits, so that a late wake-up for one of them cannot end the next. */
    private long wait;

    /** Offloaded work cannot be cut short, and cannot wait. */
    boolean offloaded;

    Caller caller = new Caller();

    Task(String name, FakeScope scope, FakeScheduler scheduler, Runnable body) {
        this.name = name;
        this.scope = scope;
        this.scheduler = scheduler;
        this.loop = scheduler.loop;
        this.continuation = new Continuation(TASKS, () -> run(body));
    }

    private void run(Runnable body) {
        try {
            body.run();
        } catch (Cancelled unwound) {
            // The ordinary end of a task whose scope has closed.
        } catch (Throwable broken) {
            if (scheduler.isAlive()) {
                loop.fail("task '" + name + "' halted " + scheduler.name + ": " + broken, broken);
            }
        }
    }

    /** Ends the wait that the task is in, or is about to begin, unless something else has ended it. */
    Runnable waker() {
        long mine = wait;
        return () -> {
            if (wait == mine) {
                resume();
            }
        };
    }

    void resume() {
        if (continuation.isDone()) {
            return;
        }
        wait++;
        loop.giveTurnTo(this);
        try {
            continuation.run();
        } finally {
            loop.running = null;
        }
        if (continuation.isDone()) {
            scope.finished(this);
        }
    }

    void giveWay() {
        Continuation.yield(TASKS);
    }
}
