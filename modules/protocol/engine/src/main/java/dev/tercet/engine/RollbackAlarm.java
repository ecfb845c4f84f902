package dev.tercet.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The name of a {@link Witness} that has proof of a rollback, which it leaves in the registry. That stops the nodes
 * which cannot know, because their own disks went back too. The voters' newest disks do not have it.
 */
record RollbackAlarm(Platform platform, String name) {
    static final String KEY = "rolled-back";
    static final String REMEDY = "Stop every node, and put copies of the voters' newest disks back. Empty storage/voter"
            + " and storage/voter.old wherever the newest is gone. If most are gone, restore a backup";

    private static final Rpc<String, Boolean> TELL = new Rpc<>("rollback.alarm", String.class, Boolean.class);

    static CompletableFuture<Boolean> raise(Registry registry, String witness) {
        return registry.read(KEY)
                .thenCompose(alarm -> alarm.bytes().length > 0
                        ? CompletableFuture.completedFuture(true)
                        : registry.write(KEY, witness.getBytes(UTF_8), alarm.version()));
    }

    /** Fails with NOT_READY while it is raised. A node that has lost its proof, by an operator's hand, takes it back. */
    void requireNone(Registry.Document alarm) {
        String witness = new String(alarm.bytes(), UTF_8);
        if (witness.equals(name)) {
            platform.scheduler().await(platform.registry().write(KEY, new byte[0], alarm.version()));
        }
        if (!witness.isEmpty()) {
            throw new TercetException(ErrorCode.NOT_READY, reason(alarm));
        }
    }

    /** Halts this node once it is raised. It tells the others first, since they may have no quorum to look with afterwards. */
    void watch(long everyMillis, Network network, Supplier<List<String>> nodes) {
        Scheduler scheduler = platform.scheduler();
        network.serve(TELL, reason -> {
            throw scheduler.halt(reason);
        });
        while (true) {
            scheduler.sleep(everyMillis);
            try {
                Registry.Document alarm = scheduler.await(platform.registry().read(KEY));
                if (alarm.bytes().length > 0) {
                    tell(network, nodes.get(), reason(alarm));
                    throw scheduler.halt(reason(alarm));
                }
            } catch (TercetException noQuorum) {
                // No default answer is given meanwhile.
            }
        }
    }

    /** A node that halts cannot reply, so this only waits for the messages to leave. */
    private void tell(Network network, List<String> nodes, String reason) {
        long waitMillis = platform.tuning().deadlines().retryMillis;
        nodes.stream().filter(node -> !node.equals(name)).forEach(node -> {
            var _ = network.call(node, TELL, reason, waitMillis);
        });
        platform.scheduler().sleep(waitMillis);
    }

    private static String reason(Registry.Document alarm) {
        return new String(alarm.bytes(), UTF_8) + " has found that the registry has been rolled back. " + REMEDY;
    }
}
