package dev.tercet.node;

import dev.tercet.api.Status;
import dev.tercet.http.Backend;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from HTTP threads into the protocol's tasks, which take turns and so need no locks. The HTTP server
 * starts before the engine. Until the bridge is opened, every call fails with NOT_READY.
 */
final class Bridge {
    /** Most questions are answered sooner, and never pay for a look at the connection. */
    private static final long LOOK_MILLIS = 250;

    private record Engine(Scheduler scheduler, Scope scope, Backend backend) {}

    /** Is given each configuration, in a task, before the engine is. It may refuse it. */
    interface Vetting {
        void check(Topology wanted, boolean isDryRun);
    }

    private final UnaryOperator<Status> amendStatus;
    private final AtomicInteger pauses = new AtomicInteger();
    private volatile @Nullable Engine engine;
    private volatile Vetting vetting = (_, _) -> {};

    Bridge(UnaryOperator<Status> amendStatus) {
        this.amendStatus = amendStatus;
    }

    void open(Scheduler scheduler, Scope scope, Backend backend) {
        engine = new Engine(scheduler, scope, backend);
    }

    void close() {
        engine = null;
    }

    /** Refuses all calls until each pause has been ended by {@link #resume}. */
    void pause() {
        pauses.incrementAndGet();
    }

    void resume() {
        pauses.decrementAndGet();
    }

    boolean isPaused() {
        return pauses.get() > 0;
    }

    void vetWith(Vetting check) {
        vetting = check;
    }

    void vet(Topology wanted, boolean isDryRun) {
        TopologyFile.validate(wanted);
        run(_ -> vetting.check(wanted, isDryRun));
    }

    /** What the HTTP server calls. */
    Backend outside() {
        return new Backend(
                new BridgedIngest(this),
                new BridgedAnswers(this, () -> false),
                new BridgedOperations(this, amendStatus),
                new BridgedAlerts(this),
                new BridgedPrivacy(this));
    }

    /** Makes the call in a new task, and waits for it. */
    <T> T call(Function<Backend, T> call) {
        return call(() -> false, call);
    }

    /** The task is told if the client goes. It is still waited for, so that it counts in the client's quotas until it ends. */
    <T> T call(BooleanSupplier hasClientGone, Function<Backend, T> call) {
        Engine open = requireOpen();
        Caller caller = new Caller();
        Future<T> task = open.scope().async(() -> {
            open.scheduler().workFor(caller);
            return call.apply(open.backend());
        });
        while (true) {
            try {
                return result(open, task, LOOK_MILLIS);
            } catch (TimeoutException slow) {
                if (!caller.hasGone() && hasClientGone.getAsBoolean()) {
                    caller.leave();
                }
            }
        }
    }

    /**
     * Ends in time even if the tasks get no turn. It then fails with NOT_READY if the call has not begun, and never will,
     * and otherwise with NO_REPLY.
     */
    <T> T callWithin(long timeoutMillis, Function<Backend, T> call) {
        Engine open = requireOpen();
        // Taking the call back also frees what it holds, however long its task stays in the queue.
        AtomicReference<@Nullable Function<Backend, T>> waiting = new AtomicReference<>(call);
        Future<T> task = open.scope()
                .async(() -> Optional.ofNullable(waiting.getAndSet(null))
                        .orElseThrow(Bridge::tooBusy)
                        .apply(open.backend()));
        try {
            return result(open, task, timeoutMillis);
        } catch (TimeoutException late) {
            throw waiting.getAndSet(null) != null
                    ? tooBusy()
                    : new TercetException(ErrorCode.NO_REPLY, "this node is too busy to finish in time");
        }
    }

    private static <T> T result(Engine open, Future<T> task, long timeoutMillis) throws TimeoutException {
        try {
            return task.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            // A closing scope says NOT_READY even for a task that had begun, and for a batch that would mean "refused".
            if (open.scope().isClosed()) {
                throw stopping();
            }
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw stopping();
        }
    }

    void run(Consumer<Backend> call) {
        call(backend -> {
            call.accept(backend);
            return true;
        });
    }

    /** Only for a method that is documented as safe from any thread. */
    Backend onThisThread() {
        return requireOpen().backend();
    }

    private Engine requireOpen() {
        if (isPaused()) {
            throw new TercetException(ErrorCode.NOT_READY, "this node is being added to another cluster");
        }
        Engine open = engine;
        if (open == null) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "this node is starting, or waiting for a majority of the sites");
        }
        return open;
    }

    private static TercetException tooBusy() {
        return new TercetException(ErrorCode.NOT_READY, "this node is too busy to begin in time");
    }

    private static TercetException stopping() {
        return new TercetException(ErrorCode.NO_REPLY, "this node is stopping");
    }
}
