package dev.tercet.jvm;

import dev.tercet.platform.Caller;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Scope;
import org.jspecify.annotations.Nullable;

/** A task is interrupted only while it blocks, so that the interrupt can never close a file or a socket. */
final class HostTask {
    interface Wait {
        void run() throws InterruptedException;
    }

    private final String name;
    private final Scope scope;
    private @Nullable Thread blocked;
    private long waits;

    Caller caller = new Caller();

    HostTask(String name, Scope scope) {
        this.name = name;
        this.scope = scope;
    }

    String name() {
        return name;
    }

    /** Returns early if the scope closes. */
    void block(Wait wait) {
        setBlocked(Thread.currentThread());
        try {
            if (!scope.isClosed()) {
                wait.run();
            }
        } catch (InterruptedException woken) {
            // The time is up, or the caller is about to see that the scope has closed.
        } finally {
            setBlocked(null);
            Thread.interrupted();
        }
    }

    private synchronized void setBlocked(@Nullable Thread thread) {
        blocked = thread;
        waits++;
    }

    /** Returns what ends the present wait, and never a later one. */
    synchronized Runnable alarm() {
        long wait = waits;
        return () -> wakeFrom(wait);
    }

    private synchronized void wakeFrom(long wait) {
        if (wait == waits) {
            wake();
        }
    }

    synchronized void wake() {
        if (blocked != null) {
            blocked.interrupt();
        }
    }

    void throwIfCancelled() {
        if (scope.isClosed()) {
            throw new Cancelled();
        }
    }
}
