package dev.tercet.engine;

import dev.tercet.cluster.Agreement;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Digest;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Spoilage;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a dispute between tallies, on an operator's word that the wrong replicas are gone. It never ends by itself,
 * because the side that is left after a failure may be the wrong one.
 */
final class Disputes {
    private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);

    private final Platform platform;
    private final Membership membership;
    private final Scheduler scheduler;
    private final Registry registry;
    private final ClusterState state;
    private final Peers peers;

    Disputes(Platform platform, Membership membership) {
        this.platform = platform;
        this.membership = membership;
        this.scheduler = platform.scheduler();
        this.registry = platform.registry();
        this.state = membership.state();
        this.peers = membership.peers();
    }

    void end() {
        while (true) {
            Progress present = Progress.of(scheduler.await(registry.read(Progress.KEY)), state.record());
            if (!present.disputed()) {
                return;
            }
            if (present.spoiled()) {
                throw new TercetException(ErrorCode.CONFLICT, Spoilage.WHAT + "; " + Spoilage.REMEDY);
            }
            requireAgreement(present.watermark());
            requireMatches();
            Progress next = present.next(present.watermark(), present.archived(), false, present.schedule());
            if (scheduler.await(registry.write(Progress.KEY, Json.write(next), present.registryVersion()))) {
                state.learn(next);
                LOG.warn("An operator has ended the dispute between tallies");
                return;
            }
        }
    }

    /** Gossip shows only the differences that running replicas have come across. */
    private void requireMatches() {
        List<CompletableFuture<Boolean>> matches = state.record().layout().allParts().stream()
                .flatMap(part -> Stream.of(
                        new Comparison(platform, membership, part, "graph", Digest.OF_GRAPH),
                        new Comparison(platform, membership, part, "tally", Digest.OF_TALLY)))
                .map(comparison -> platform.scope().async(() -> {
                    comparison.requireMatch();
                    return true;
                }))
                .toList();
        matches.forEach(scheduler::await);
    }

    private void requireAgreement(long watermark) {
        Agreement agreement = new Agreement(state, peers);
        if (agreement.isBroken()) {
            List<String> suspects = agreement.oddOnesOut();
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    suspects.isEmpty()
                            ? "replicas have disagreed within the last half minute; try again after that"
                            : "tallies still disagree; the odd ones out are on " + String.join(", ", suspects));
        }
        for (Part part : state.record().layout().allParts()) {
            if (peers.tallies(part).stream().noneMatch(tally -> tally.report().applied() >= watermark)) {
                throw new TercetException(
                        ErrorCode.CONFLICT,
                        "no running tally of part " + state.record().nameOf(part) + " has reached T");
            }
        }
    }
}
