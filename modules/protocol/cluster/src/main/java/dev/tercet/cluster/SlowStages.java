package dev.tercet.cluster;

import dev.tercet.api.Status.Cause;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The half of the {@link Diagnosis} that finds which stage of the data's path is behind. These waits end by themselves. */
final class SlowStages {
    private final Peers peers;
    private final LinkHealth links;
    private final ClusterRecord record;
    private final Topology topology;
    private final long expectedEpoch;
    private final long congestedExtraMillis;

    SlowStages(Tuning tuning, ClusterState state, Peers peers, LinkHealth links, long nowMillis) {
        this.peers = peers;
        this.links = links;
        this.record = state.record();
        this.topology = record.topology();
        this.expectedEpoch = record.settings().epochAt(nowMillis - tuning.cluster().stageBehindMillis);
        this.congestedExtraMillis = tuning.cluster().congestedExtraMillis;
    }

    /** Only the earliest stage is named, since the later ones merely wait for it. */
    List<Cause> earliest() {
        return Stream.<Supplier<List<Cause>>>of(this::lanes, this::linksAndParts)
                .map(Supplier::get)
                .filter(found -> !found.isEmpty())
                .findFirst()
                .orElse(List.of(new Cause("quorum", "registry", "the counts are ready, but T is not being published")));
    }

    private List<Cause> lanes() {
        List<Cause> causes = new ArrayList<>();
        Set<Integer> lateSites = new HashSet<>();
        for (int site = 0; site < record.sites(); site++) {
            for (int index = 0; index < record.settings().lanesPerSite(); index++) {
                String name = topology.nameOf(site, index);
                Optional<From<LaneReport>> lane = peers.lane(site, index);
                if (lane.isPresent() && !peers.isAlive(lane.get().node())) {
                    causes.add(new Cause("node", lane.get().node(), "down; lane " + name + " is failing over"));
                } else if (lane.isEmpty() || lane.get().report().sealed() < expectedEpoch) {
                    lateSites.add(site);
                    List<String> laggards =
                            lane.map(from -> from.report().laggards()).orElse(List.of());
                    laggards.forEach(
                            node -> causes.add(new Cause("node", node, "slow to store its copy of lane " + name)));
                    if (laggards.isEmpty()) {
                        causes.add(new Cause("lane", name, "not sealing epochs"));
                    }
                }
            }
        }
        causes.addAll(0, badLinks(lateSites::contains));
        return causes;
    }

    private List<Cause> linksAndParts() {
        List<Cause> parts = behind(peers::graphs, GraphReport::applied, "graph");
        if (parts.isEmpty()) {
            parts = behind(this::talliesThatTWaitsFor, TallyReport::applied, "tally");
        }
        return parts.isEmpty()
                ? parts
                : Stream.concat(badLinks(_ -> true).stream(), parts.stream()).toList();
    }

    private List<From<TallyReport>> talliesThatTWaitsFor(Part part) {
        List<From<TallyReport>> all = peers.tallies(part);
        int home = record.layout().plan().home(part.duty());
        List<From<TallyReport>> atHome =
                all.stream().filter(tally -> peers.siteOf(tally.node()) == home).toList();
        return atHome.isEmpty() ? all : atHome;
    }

    private <T> List<Cause> behind(Function<Part, List<From<T>>> replicas, ToLongFunction<T> applied, String role) {
        List<Cause> causes = new ArrayList<>();
        for (Part part : record.layout().allParts()) {
            String what = "the " + role + " of part " + record.nameOf(part);
            Optional<From<T>> best = replicas.apply(part).stream()
                    .max(Comparator.comparingLong(replica -> applied.applyAsLong(replica.report())));
            if (best.isEmpty()) {
                record.replicas(part).forEach(node -> causes.add(new Cause("node", node, "not running " + what)));
            } else if (applied.applyAsLong(best.get().report()) < expectedEpoch) {
                causes.add(new Cause("node", best.get().node(), what + " is behind"));
            }
        }
        return causes;
    }

    private List<Cause> badLinks(IntPredicate isAnEnd) {
        List<Cause> causes = new ArrayList<>();
        for (int from = 0; from < record.sites(); from++) {
            for (int to = from + 1; to < record.sites(); to++) {
                if ((isAnEnd.test(from) || isAnEnd.test(to)) && !record.isRetired(from) && !record.isRetired(to)) {
                    String name = topology.siteName(from) + "-" + topology.siteName(to);
                    troubleOf(from, to).ifPresent(detail -> causes.add(new Cause("link", name, detail)));
                }
            }
        }
        return causes;
    }

    /** A link may be too narrow without a queue, or still be avoided after its mending, so only a long round trip is quoted. */
    private Optional<String> troubleOf(int from, int to) {
        int millis = links.roundTripMillis(from, to);
        if (millis < 0) {
            return Optional.of("down");
        } else if (millis > 2 * topology.roundTripMs(from, to) + congestedExtraMillis) {
            return Optional.of("congested: a round trip takes " + millis + " ms");
        }
        return links.isSlow(from, to)
                ? Optional.of("avoided: it was too slow, and no probe has got through since")
                : Optional.empty();
    }
}
