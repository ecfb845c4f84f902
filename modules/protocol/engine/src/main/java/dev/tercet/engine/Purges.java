package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.graph.Agenda;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Finds out how far erased numbers have left the disks. Nothing looks for a number: every kind of file is replaced in
 * time anyway, so each node says how old its oldest files are.
 */
final class Purges {
    /** @param purgedThrough gives the epoch through which it has nothing of erased numbers. It may wait. */
    record Keeper(String what, LongSupplier purgedThrough) {}

    record Holdings(List<Privacy.Holder> holders) {}

    private static final Rpc<String, Holdings> ASK = new Rpc<>("purged", String.class, Holdings.class);
    private static final int HOLDERS_SHOWN = 10;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final ClusterState state;
    private final List<Keeper> keepers;

    Purges(Platform platform, Membership membership, List<Keeper> keepers) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.state = membership.state();
        this.keepers = keepers;
        membership.network().serve(ASK, _ -> holdings());
    }

    Privacy.Purge purge() {
        ClusterRecord record = state.record();
        List<CompletableFuture<Holdings>> replies = record.topology().nodeNames().stream()
                .filter(node -> !record.isGone(node))
                .map(this::ask)
                .toList();
        List<Privacy.Holder> holders = new ArrayList<>();
        replies.forEach(reply -> holders.addAll(scheduler.await(reply).holders));
        holders.sort(Comparator.comparingLong(Privacy.Holder::through));
        return new Privacy.Purge(
                holders.getFirst().through(),
                record.settings().erasureS(),
                holders.stream().limit(HOLDERS_SHOWN).toList());
    }

    private CompletableFuture<Holdings> ask(String node) {
        return membership
                .crossSite()
                .call(node, ASK, state.self(), platform.tuning().deadlines().refusalMillis)
                .exceptionally(
                        _ -> new Holdings(List.of(new Privacy.Holder(node, "unknown, since it does not reply", 0))));
    }

    private Holdings holdings() {
        return new Holdings(keepers.stream()
                .map(keeper -> new Privacy.Holder(state.self(), keeper.what, stampOf(keeper)))
                .toList());
    }

    /** An erased hub's number is in the graph for some steps after its last edge. */
    private long stampOf(Keeper keeper) {
        ClusterRecord record = state.record();
        try {
            long through =
                    Math.min(keeper.purgedThrough.getAsLong(), state.progress().watermark());
            return record.settings()
                    .stampOf(Math.max(
                            0,
                            through - Agenda.SETTLING_STEPS * record.settings().stepEpochs()));
        } catch (TercetException unknown) {
            return 0;
        }
    }
}
