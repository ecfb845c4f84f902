package dev.tercet.store;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls the other replicas of one part. One that is down, silent or refuses simply gives nothing. */
final class OtherReplicas {
    private final Scheduler scheduler;
    private final StoreTuning tuning;
    private final Membership membership;
    private final ClusterState state;
    private final Part part;
    private final long lateMillis;
    private long patchMillis;

    OtherReplicas(Platform platform, Membership membership, Part part) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().store();
        this.membership = membership;
        this.state = membership.state();
        this.part = part;
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.patchMillis = tuning.silenceMillis;
    }

    /** The live ones, nearest first. */
    List<String> nodes() {
        Topology topology = state.record().topology();
        return state.record().replicas(part).stream()
                .filter(node -> !node.equals(state.self()) && membership.peers().isAlive(node))
                .sorted(Comparator.comparingDouble(
                        node -> isRemote(node) ? topology.roundTripMs(state.site(), topology.siteOf(node)) : -1))
                .toList();
    }

    boolean isRemote(String node) {
        return !state.record().topology().nodeNames(state.site()).contains(node);
    }

    /** Nearest first. */
    List<Inventory> survey() {
        List<CompletableFuture<Inventory>> replies = nodes().stream()
                .map(node -> membership.crossSite().call(node, Calls.INVENTORY, part, tuning.silenceMillis))
                .toList();
        return replies.stream().map(this::await).flatMap(Optional::stream).toList();
    }

    /** What the hot replica at this site has, if there is one and it answers. */
    Optional<Inventory> twin() {
        return membership.peers().graphs(part).stream()
                .filter(other -> other.report().state().isHot())
                .map(From::node)
                .filter(node -> !node.equals(state.self()) && !isRemote(node))
                .findFirst()
                .flatMap(node -> ask(node, Calls.INVENTORY, part));
    }

    /** Whether another replica at this site leads, and has yet to reach the epoch. */
    boolean isBeingComputedHere(long epoch) {
        return membership.peers().graphs(part).stream()
                .anyMatch(other -> !other.node().equals(state.self())
                        && !isRemote(other.node())
                        && other.report().lead().leads()
                        && other.report().logged() < epoch);
    }

    /** Whether none is missing from the survey. */
    boolean areAll(List<Inventory> surveyed) {
        return surveyed.size() >= state.record().replicas(part).size() - 1;
    }

    /** From the nearest replica that has the start of the gap. */
    Patch patch(Gap gap) {
        Patch best = Patch.NONE;
        for (String node : nodes()) {
            if (!best.fits(gap) && membership.peers().isAlive(node)) {
                best = best.or(patch(node, gap));
            }
        }
        return best;
    }

    <Q, R> Optional<R> ask(String node, Rpc<Q, R> rpc, Q request) {
        return await(membership.crossSite().call(node, rpc, request, tuning.silenceMillis));
    }

    private Patch patch(String node, Gap gap) {
        CopyThrottle throttle = membership.copyThrottle();
        CopyThrottle.Burst burst =
                state.record().isFilling(part, state.self()) || throttle.isLeftBehind(gap.after(), lateMillis)
                        ? throttle.awaitOldEpochs(throttle.siteOf(node), part)
                        : throttle.unlimited();
        Patch patch = patch(node, new Calls.Epochs(part, gap, burst.bytes()));
        burst.add(patch.chunk().bytes());
        burst.end();
        return patch;
    }

    private Patch patch(String node, Calls.Epochs ask) {
        Optional<Patch> patch = state.record().format() < Calls.NEWER_CALLS_FORMAT
                ? askPatiently(node, Calls.PATCH, ask)
                : PatchPiece.fetch(ask, piece -> askPatiently(node, Calls.PATCH_PIECE, piece));
        return patch.orElse(Patch.NONE);
    }

    private <Q, R> Optional<R> askPatiently(String node, Rpc<Q, R> rpc, Q ask) {
        long askedMillis = scheduler.monotonicMillis();
        Optional<R> patch = await(membership.crossSite().call(node, rpc, ask, patchMillis));
        if (patch.isPresent()) {
            patchMillis = Math.max(tuning.silenceMillis, 2 * (scheduler.monotonicMillis() - askedMillis));
        } else if (scheduler.monotonicMillis() - askedMillis >= patchMillis
                && membership.peers().isAlive(node)) {
            patchMillis = Math.min(2 * patchMillis, tuning.maxPatchMillis);
        }
        return patch;
    }

    private <R> Optional<R> await(CompletableFuture<R> reply) {
        try {
            return Optional.of(scheduler.await(reply));
        } catch (TercetException unavailable) {
            return Optional.empty();
        }
    }
}
