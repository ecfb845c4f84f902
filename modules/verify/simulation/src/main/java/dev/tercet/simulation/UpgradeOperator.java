package dev.tercet.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Build;
import dev.tercet.model.Json;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finalizes the newest format during one of the acts, in a cluster that was founded in an earlier one. Every node
 * runs this build, as they do once the last of them has been replaced.
 */
final class UpgradeOperator {
    static final String PROMISE = "finalizes a newer format";

    /** An act's first fault comes within 3 s, and a format's rules hold some 10 s after the order. */
    private static final List<Long> MAX_DELAYS_MILLIS = List.of(3_000L, 3_000L, 10_000L, 40_000L);

    private static final long MAX_PAUSE_MILLIS = 2_000;

    /** The clients go on for this long at least, so that the judges see the new format too. */
    private static final long AFTERWARDS_MILLIS = 5_000;

    private final Cluster cluster;
    private final int actNumber;

    UpgradeOperator(Cluster cluster) {
        this.cluster = cluster;
        this.actNumber = cluster.random.nextInt(cluster.scenario.acts().size());
    }

    /** Whichever node founds the cluster then writes the record that the release of that format would have written. */
    static Platform foundingIn(int format, Platform platform) {
        Registry registry = platform.registry();
        return new Platform(
                platform.scheduler(),
                platform.scope(),
                platform.network(),
                new Registry() {
                    @Override
                    public CompletableFuture<Document> read(String key) {
                        return registry.read(key);
                    }

                    @Override
                    public CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion) {
                        boolean founds = key.equals(ClusterRecord.KEY) && expectedVersion == ABSENT;
                        return registry.write(key, founds ? inFormat(format, bytes) : bytes, expectedVersion);
                    }
                },
                platform.ledgers(),
                platform.disk(),
                platform.threads(),
                platform.memoryBytes(),
                platform.heap(),
                platform.bytesSent(),
                platform.tuning(),
                platform.counters());
    }

    private static byte[] inFormat(int format, byte[] bytes) {
        ObjectNode record = Json.MAPPER.valueToTree(Json.read(bytes, ClusterRecord.class));
        record.withObject("/rules/0").put("format", format);
        if (format < RetentionPolicy.STAGGERED_FORMAT) {
            record.at("/rules/0/retention/eras").forEach(era -> ((ObjectNode) era).remove("staggered"));
        }
        return Json.write(record.put("format", format));
    }

    /** The order is refused while a node is away, so it is repeated, and often gets through between two faults. */
    void beforeAct(int number) {
        if (number != actNumber) {
            return;
        }
        require(Family.firstFormat(cluster.scenario.seed()));
        cluster.world.scope().spawn("upgrade operator", () -> {
            cluster.sleep(cluster.random.nextLong(cluster.pick(MAX_DELAYS_MILLIS)));
            while (!finalizeAt(cluster.pick(cluster.world.machines()))) {
                cluster.sleep(cluster.random.nextLong(MAX_PAUSE_MILLIS));
            }
        });
    }

    private boolean finalizeAt(Machine machine) {
        Cluster.Reply<Boolean> reply = cluster.ask(machine, engine -> {
            engine.operations().raiseFormat(Build.FORMAT);
            return true;
        });
        Faults.announce(
                machine.name() + " was asked to finalize: " + reply.failure().orElse("done"));
        return reply.isOk();
    }

    /** Once the nodes that died for good have been removed, the cluster must accept the order, and be whole again. */
    void afterTheActs() {
        cluster.liveSites().stream()
                .flatMap(site -> List.copyOf(cluster.world.machines(site)).stream())
                .filter(machine -> !cluster.liveMachines().contains(machine) && !cluster.isLeaving(machine))
                .forEach(new NodeChanges(cluster)::remove);
        Recovery recovery = new Recovery(cluster);
        recovery.healAndAwait();
        cluster.order(PROMISE, operations -> operations.raiseFormat(Build.FORMAT));
        require(Build.FORMAT);
        cluster.sleep(AFTERWARDS_MILLIS);
        recovery.healAndAwait();
    }

    private void require(int format) {
        ClusterRecord record = cluster.record();
        if (record.format() != format || record.newestRules().format() != format) {
            throw new Violation(
                    PROMISE,
                    "the record has format %d, and its rules %d, in place of %d"
                            .formatted(record.format(), record.newestRules().format(), format));
        }
    }
}
