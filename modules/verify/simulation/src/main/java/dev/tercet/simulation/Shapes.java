package dev.tercet.simulation;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws a cluster: mostly small, since small ones run fast and leave the protocol the least room. */
final class Shapes {
    /** Tallies take snapshots and trim their logs only once history has expired, which must happen within a run. */
    private static final int SHORT_HISTORY_S = 6;

    private static final double SLOW_MBIT_S = 1.0;

    private Shapes() {}

    static boolean hasShortHistory(Topology topology) {
        return topology.settings().historyS() == SHORT_HISTORY_S;
    }

    static Topology withShortHistory(Topology topology) {
        return withHistory(topology, SHORT_HISTORY_S);
    }

    static Topology withHistory(Topology topology, int historyS) {
        Settings old = topology.settings();
        return topology.with(new Settings(old.epochMs(), old.lanesPerSite(), null, historyS, old.routing())
                .withParts(old.parts(), old.shardsPerPart()));
    }

    static Topology draw(RandomGenerator random, List<Integer> siteCounts) {
        int sites = pick(random, siteCounts);
        List<Integer> nodes = IntStream.range(0, sites)
                .mapToObj(_ -> pick(random, List.of(2, 2, 2, 2, 2, 2, 3, 3, 4)))
                .toList();
        Settings settings = new Settings(
                pick(random, List.of(100, 250, 250, 250, 500, 500)),
                pick(random, List.of(1, 1, 2)),
                null,
                random.nextInt(4) == 0 ? SHORT_HISTORY_S : null,
                pick(
                        random,
                        List.of(
                                Settings.Routing.PLAN,
                                Settings.Routing.PLAN,
                                Settings.Routing.PLAN,
                                Settings.Routing.PLAN,
                                Settings.Routing.PLAN,
                                Settings.Routing.PLAN,
                                Settings.Routing.BROADCAST,
                                Settings.Routing.CENTRAL)));
        Topology line = Topologies.of(nodes, settings);
        List<Topology.Link> links = line.links().stream()
                .map(link -> new Topology.Link(
                        link.between(), pick(random, List.of(10, 40, 90, 170, 250)), pick(random, List.of(300, 1_000))))
                .toList();
        int parts = pick(random, List.of(1, 1, 2, 2, 3));
        return new Topology(line.sites(), links, settings.withParts(parts, pick(random, List.of(1, 2, 3))));
    }

    /** More parts than a site fills at once, and links on which a copy of a duty takes minutes. */
    static Topology forSlowMoves(RandomGenerator random) {
        Topology drawn = draw(random, List.of(3, 4, 4));
        int parts = pick(random, List.of(8, 8, 12));
        Settings settings = Settings.DEFAULT.withEpochs(500, 1).withParts(parts, parts == 8 ? 2 : 1);
        List<Integer> nodes =
                drawn.sites().stream().map(site -> site.nodes().size()).toList();
        return withLinksOf(Topologies.of(nodes, settings), SLOW_MBIT_S);
    }

    static Topology withLinksOf(Topology topology, double mbitS) {
        List<Topology.Link> links = topology.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), mbitS))
                .toList();
        return new Topology(topology.sites(), links, topology.settings());
    }

    static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
