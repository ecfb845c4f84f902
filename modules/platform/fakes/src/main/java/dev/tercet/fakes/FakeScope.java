package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A group of simulated tasks that are cancelled together. */
final class FakeScope implements Scope {
    private final FakeScheduler scheduler;
    private final @Nullable FakeScope parent;
    private final Set<Task> tasks = new LinkedHashSet<>();
    private final Set<FakeScope> children = new LinkedHashSet<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private boolean closed;

    FakeScope(FakeScheduler scheduler, @Nullable FakeScope parent) {
        this.scheduler = scheduler;
        this.parent = parent;
    }

    @Override
    public void spawn(String name, Runnable body) {
        start(name, () -> {
            if (!closed) {
                body.run();
            }
        });
    }

    @Override
    public <T> CompletableFuture<T> async(Supplier<T> body) {
        CompletableFuture<T> result = new CompletableFuture<>();
        boolean started = start("async", () -> {
            try {
                if (closed) {
                    throw new Cancelled();
                }
                result.complete(body.get());
            } catch (Cancelled cancelled) {
                result.completeExceptionally(stopped());
            } catch (RuntimeException | Error failure) {
                result.completeExceptionally(scheduler.isAlive() ? failure : stopped());
            }
        });
        return started ? result : CompletableFuture.failedFuture(stopped());
    }

    private TercetException stopped() {
        return new TercetException(ErrorCode.NOT_READY, "the role has stopped on " + scheduler.name);
    }

    private boolean start(String name, Runnable body) {
        if (!closed) {
            Task task = new Task(name, this, scheduler, body);
            tasks.add(task);
            scheduler.soon(task.waker());
        }
        return !closed;
    }

    @Override
    public FakeScope child() {
        FakeScope child = new FakeScope(scheduler, this);
        if (closed) {
            child.close();
        } else {
            children.add(child);
        }
        return child;
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        for (Task task : tasks) {
            if (!task.offloaded) {
                scheduler.soon(task.waker());
            }
        }
        List.copyOf(children).forEach(FakeScope::close);
        endIfEmpty();
    }

    @Override
    public CompletableFuture<Void> ended() {
        return ended;
    }

    void finished(Task task) {
        tasks.remove(task);
        endIfEmpty();
    }

    /** Runs what is left of a dead process, so that its finally blocks free their memory. */
    void unwind() {
        List.copyOf(children).forEach(FakeScope::unwind);
        List.copyOf(tasks).forEach(Task::resume);
    }

    private void endIfEmpty() {
        if (closed && tasks.isEmpty() && children.isEmpty() && ended.complete(null) && parent != null) {
            parent.children.remove(this);
            parent.endIfEmpty();
        }
    }
}
