package dev.tercet.jvm;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Thread-safe: each scope guards its own members, and calls no other scope while it does. */
final class HostScope implements Scope {
    private final HostScheduler scheduler;
    private final @Nullable HostScope parent;
    private final Set<HostTask> tasks = new HashSet<>();
    private final Set<HostScope> children = new HashSet<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile boolean closed;

    HostScope(HostScheduler scheduler, @Nullable HostScope parent) {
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
                result.completeExceptionally(failure);
            }
        });
        return started ? result : CompletableFuture.failedFuture(stopped());
    }

    private static TercetException stopped() {
        return new TercetException(ErrorCode.NOT_READY, "the role has stopped on this node");
    }

    private boolean start(String name, Runnable body) {
        HostTask task = new HostTask(name, this);
        if (!admit(tasks, task)) {
            return false;
        }
        Thread.ofVirtual().name(name).start(() -> {
            scheduler.run(task, body);
            dismiss(tasks, task);
        });
        return true;
    }

    @Override
    public Scope child() {
        HostScope child = new HostScope(scheduler, this);
        if (!admit(children, child)) {
            child.close();
        }
        return child;
    }

    private synchronized <M> boolean admit(Set<M> members, M member) {
        return !closed && members.add(member);
    }

    private <M> void dismiss(Set<M> members, M member) {
        synchronized (this) {
            members.remove(member);
        }
        endIfEmpty();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        List<HostTask> cancelled;
        List<HostScope> below;
        synchronized (this) {
            closed = true;
            cancelled = List.copyOf(tasks);
            below = List.copyOf(children);
        }
        below.forEach(HostScope::close);
        cancelled.forEach(HostTask::wake);
        endIfEmpty();
    }

    @Override
    public CompletableFuture<Void> ended() {
        return ended;
    }

    private void endIfEmpty() {
        if (isClosedAndEmpty() && ended.complete(null) && parent != null) {
            parent.dismiss(parent.children, this);
        }
    }

    private synchronized boolean isClosedAndEmpty() {
        return closed && tasks.isEmpty() && children.isEmpty();
    }
}
