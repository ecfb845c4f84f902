package dev.tercet.platform;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tasks that end together, such as those of one role. */
public interface Scope extends AutoCloseable {
    /**
     * Starts a task, which first runs after the caller yields. An exception other than {@link Cancelled} that
     * escapes it is a broken invariant, and halts the node. A closed scope starts nothing.
     */
    void spawn(String name, Runnable task);

    /** Starts a task whose result or exception goes to the future; that is NOT_READY if the scope closes first. */
    <T> CompletableFuture<T> async(Supplier<T> task);

    /** A scope that is closed with this one, if not before. */
    Scope child();

    boolean isClosed();

    /** Cancels the tasks and returns at once. The caller too is cancelled, at its next wait, if it is one of them. */
    @Override
    void close();

    /** Done once the scope is closed and all its tasks, and its children's, have unwound. */
    CompletableFuture<Void> ended();
}
