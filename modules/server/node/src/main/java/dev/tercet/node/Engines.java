package dev.tercet.node;

import dev.tercet.engine.Engine;
import dev.tercet.http.Backend;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.platform.Scope;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Runs one engine after another in a process. A retired node has stopped its engine for good, but its voter may be needed
 * for the quorum. So a restore gives it a new engine, and leaves its storage and its network running.
 */
final class Engines {
    interface Retirement {
        /** Blocks until the node is to work again, or to exit, in which case it returns false. */
        boolean awaitRestore() throws InterruptedException;
    }

    private Engines() {}

    /**
     * Returns why the node has no place in the cluster any more.
     *
     * @param start is called in a task of the given scope, and returns an engine that has joined
     */
    static String run(
            HostScheduler scheduler,
            HostNetwork network,
            Bridge bridge,
            Function<Scope, Engine> start,
            Retirement retirement)
            throws InterruptedException, ExecutionException {
        while (true) {
            Scope scope = scheduler.scope().child();
            network.serveIn(scope);
            Engine engine = scope.async(() -> {
                        Engine started = start.apply(scope);
                        bridge.open(scheduler, scope, backendOf(started));
                        scheduler.await(started.retired());
                        return started;
                    })
                    .get();
            if (engine.isRemoved()) {
                return engine.retired().get();
            }
            bridge.close();
            scope.close();
            if (!retirement.awaitRestore()) {
                return engine.retired().get();
            }
            // Two engines must never have the same files open.
            scope.ended().get();
        }
    }

    static Backend backendOf(Engine engine) {
        return new Backend(engine.ingest(), engine.answers(), engine.operations(), engine.alerts(), engine.privacy());
    }
}
