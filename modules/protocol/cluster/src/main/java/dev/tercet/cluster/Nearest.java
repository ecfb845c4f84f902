package dev.tercet.cluster;

import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts a part's replicas in the order in which to ask them about an epoch: those that seem to have reached it, then the
 * others that are alive, then the rest. Within each group the nearest comes first.
 */
public final class Nearest {
    private record Ranked(Hedge.Target target, int readiness, double distance) {}

    private static final Comparator<Ranked> BEST_FIRST =
            Comparator.comparingInt(Ranked::readiness).thenComparingDouble(Ranked::distance);

    private final ClusterState state;
    private final Peers peers;
    private final long behindMillis;

    public Nearest(Platform platform, Membership membership) {
        this.state = membership.state();
        this.peers = membership.peers();
        this.behindMillis = platform.tuning().query().replicaBehindMillis;
    }

    /** Replicas of any of the parts. All nodes of a site prefer the same fit one, so that only it keeps surge windows. */
    public List<Hedge.Target> tallies(List<Part> parts, long epoch) {
        long enough = epoch - state.record().epochs(behindMillis);
        return sorted(parts.stream().flatMap(part -> {
            List<From<TallyReport>> replicas = peers.tallies(part);
            List<String> reached = replicas.stream()
                    .filter(replica -> replica.report().applied() >= enough)
                    .map(From::node)
                    .toList();
            List<String> following = replicas.stream()
                    .filter(replica -> replica.report().follows())
                    .map(From::node)
                    .toList();
            return rank(
                    part,
                    state.record().replicas(part).stream()
                            .sorted(Comparator.<String, Boolean>comparing(peers::hasStalled)
                                    .thenComparing(following::contains)
                                    .thenComparing(peers::fitness))
                            .toList(),
                    reached);
        }));
    }

    /** The first replica at a site leads there, so a follower is preferred if it is hot. */
    public List<Hedge.Target> graphs(Part part, long epoch) {
        long enough = epoch - state.record().epochs(behindMillis);
        List<String> reached = peers.graphs(part).stream()
                .filter(replica ->
                        replica.report().state().isHot() && replica.report().logged() >= enough)
                .map(From::node)
                .toList();
        return sorted(rank(part, state.record().replicas(part).reversed(), reached));
    }

    private Stream<Ranked> rank(Part part, List<String> nodes, List<String> reached) {
        Topology topology = state.record().topology();
        return nodes.stream().map(node -> {
            int site = topology.siteOf(node);
            return new Ranked(
                    new Hedge.Target(node, site, part),
                    reached.contains(node) ? 0 : peers.isAlive(node) ? 1 : 2,
                    topology.roundTripMs(state.site(), site));
        });
    }

    private static List<Hedge.Target> sorted(Stream<Ranked> ranked) {
        return ranked.sorted(BEST_FIRST).map(Ranked::target).toList();
    }
}
