package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Keeps out a machine that another has replaced under its name. Gossip believes the latest start, so the old machine's
 * would make the others ignore its successor. The evidence is the node's {@link Witness} document.
 *
 * @param self with the address that this machine's file gives it
 */
record Replacement(Topology.Node self) {
    /**
     * A node may start at an address that the cluster has yet to adopt. That fails with CONFLICT only if its disk has missed
     * a start elsewhere, or a process is running elsewhere under its name.
     *
     * @param stored the document as the node's disk has it
     * @param timer is done after so many milliseconds
     */
    CompletableFuture<Void> requireNone(
            ClusterRecord record,
            Optional<Registry.Document> stored,
            Registry.Document own,
            Registry registry,
            LongFunction<CompletableFuture<?>> timer) {
        List<Witness.Start> starts = Witness.startsIn(own);
        if (isListed(record) || starts.isEmpty() || starts.getLast().wasAt(self)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Boolean> hasASuccessor = stored.isPresent()
                ? CompletableFuture.completedFuture(!Arrays.equals(stored.get().bytes(), own.bytes()))
                : timer.apply(3 * Witness.everyMillis(Tuning.SHIPPED, record))
                        .thenCompose(_ -> registry.read(Witness.key(self.name())))
                        .thenApply(later -> later.version() > own.version());
        return hasASuccessor.thenAccept(isReplaced -> {
            if (isReplaced) {
                throw new TercetException(ErrorCode.CONFLICT, explanation(record));
            }
        });
    }

    /** For a node under whose name another has started. If both had the listed address, a halt would make them take turns. */
    void haltOnceUnlisted(Platform platform, long everyMillis) {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            try {
                ClusterRecord record =
                        Witness.recordIn(scheduler.await(platform.registry().read(ClusterRecord.KEY)));
                if (!isListed(record)) {
                    throw scheduler.halt(explanation(record));
                }
            } catch (TercetException noQuorum) {
                // The next round asks again.
            }
            scheduler.sleep(everyMillis);
        }
    }

    static String addressOf(Topology.Node node) {
        return node.host() + ":" + node.port();
    }

    private String explanation(ClusterRecord record) {
        return "this machine has been replaced: " + self.name() + " has since run on another disk, and its address is "
                + listedAddress(record)
                + ". Disable this one. To move the node here, stop it there, and run `tercet replan --config FILE`";
    }

    private boolean isListed(ClusterRecord record) {
        return listedAddress(record).equals(addressOf(self));
    }

    private String listedAddress(ClusterRecord record) {
        return addressOf(record.topology().node(self.name()).orElse(self));
    }
}
