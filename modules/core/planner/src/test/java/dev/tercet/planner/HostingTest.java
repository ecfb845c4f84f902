package dev.tercet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Two sites, each the other's shadow. The nodes of site a change. */
class HostingTest {
    private static final long GIB = 1L << 30;
    private static final Plan PLAN = new Plan(List.of(), List.of(0, 1), List.of(1, 0), List.of());

    @Property(tries = 30)
    void aNewClusterIsEvenInReplicasAndLeaders(@ForAll @IntRange(min = 1, max = 30) int nodes) {
        Layout layout = Hosting.first(topology(nodes, 0), PLAN);
        assertThat(spread(nodes, node -> count(layout, replicas -> replicas.contains(node))))
                .isLessThanOrEqualTo(1);
        assertThat(spread(
                        nodes,
                        node -> count(layout, replicas -> leaderAtA(replicas).equals(node))))
                .isLessThanOrEqualTo(1);
        for (List<List<String>> duty : layout.hosts()) {
            assertThat(spread(
                            nodes,
                            node -> duty.stream()
                                    .filter(replicas -> leaderAtA(replicas).equals(node))
                                    .count()))
                    .isLessThanOrEqualTo(1);
        }
    }

    @Property(tries = 40)
    void addingAQuarterCopiesLittleMoreThanTheNewNodesShare(
            @ForAll @IntRange(min = 1, max = 6) int added, @ForAll long seed) {
        int nodes = 4 * added;
        Layout before = Hosting.first(topology(nodes, 0), PLAN);
        Sizes sizes = sizes(before, seed, Map.of());
        Layout after = Hosting.revise(topology(nodes + added, before.parts()), before, Set.of(), Set.of(), sizes);

        long siteBytes =
                names(nodes).mapToLong(node -> load(before, node, sizes)).sum();
        assertThat(copied(before, after, sizes)).isBetween(siteBytes / 5 / 2, (long) (1.3 * siteBytes / 5));
        assertThat(spread(nodes + added, node -> load(after, node, sizes))).isLessThan(12 * GIB);
    }

    @Property(tries = 40)
    void removingANodeFromDisksThatAreFourFifthsFullCopiesLittleMoreThanItHeld(
            @ForAll @IntRange(min = 12, max = 24) int nodes, @ForAll long seed) {
        Topology topology = topology(nodes, 64);
        Layout first = Hosting.first(topology, PLAN);
        Layout before = Hosting.revise(topology, first, Set.of(), Set.of(), sizes(first, seed, Map.of()));
        long meanBytes = names(nodes)
                        .mapToLong(node -> load(before, node, sizes(first, seed, Map.of())))
                        .sum()
                / nodes;
        Map<String, Long> rooms = new HashMap<>();
        names(nodes).forEach(node -> rooms.put(node, meanBytes * 5 / 4));
        Sizes sizes = sizes(first, seed, rooms);
        Layout after = Hosting.revise(topology, before, Set.of("a-2"), Set.of(), sizes);

        assertThat(load(after, "a-2", sizes)).isZero();
        assertThat(copied(before, after, sizes)).isLessThanOrEqualTo((long) (1.3 * load(before, "a-2", sizes)));
        assertThat(names(nodes)).allMatch(node -> Hosting.fits(after, node, sizes));
    }

    @Test
    void aSmallDiskGetsOnlyWhatFits() {
        Layout before = Hosting.first(topology(3, 12), PLAN);
        Sizes sizes = sizes(before, 1, Map.of("a-4", 25 * GIB));
        Layout after = Hosting.revise(topology(4, 12), before, Set.of(), Set.of(), sizes);
        assertThat(load(after, "a-4", sizes)).isBetween(10 * GIB, 25 * GIB);
    }

    @Test
    void aDeadNodeKeepsOnlyWhatNoOtherNodeCanTake() {
        Topology topology = topology(2, 4);
        Layout after = Hosting.revise(topology, Hosting.first(topology, PLAN), Set.of(), Set.of("a-1"), Sizes.UNKNOWN);
        assertThat(after.hosts().get(0))
                .allMatch(replicas -> replicas.subList(0, 2).equals(List.of("a-2", "a-1")));
        assertThat(after.hosts().get(1))
                .allMatch(replicas -> replicas.subList(2, 4).equals(List.of("a-2", "a-1")));
    }

    @Test
    void aNodeThatComesBackInTimeKeepsItsReplicasAndTheirSuccessorsAreCalledOff() {
        Topology topology = topology(5, 10);
        Layout before = Hosting.first(topology, PLAN);
        Layout replaced = Hosting.revise(topology, before, Set.of(), Set.of("a-3"), Sizes.UNKNOWN);
        Layout midway = before.withReplicas(
                part -> Stream.concat(before.replicas(part).stream(), replaced.replicas(part).stream())
                        .distinct()
                        .toList());
        assertThat(midway).isNotEqualTo(before);
        assertThat(Hosting.revise(topology, midway, Set.of(), Set.of(), Sizes.UNKNOWN))
                .isEqualTo(before);
    }

    /** The shadow's parts are smaller, and the parts of one duty differ by a few percent. */
    private static Sizes sizes(Layout layout, long seed, Map<String, Long> rooms) {
        Random random = new Random(seed);
        Map<Part, Long> bytes = new HashMap<>();
        layout.allParts()
                .forEach(part -> bytes.put(part, (part.duty() == 0 ? 10 : 7) * GIB + random.nextLong(GIB / 4)));
        return new Sizes(bytes, rooms);
    }

    private static long copied(Layout before, Layout after, Sizes sizes) {
        return after.allParts().stream()
                .mapToLong(part -> sizes.of(part)
                        * after.replicas(part).stream()
                                .filter(node -> node.startsWith("a")
                                        && !before.replicas(part).contains(node))
                                .count())
                .sum();
    }

    private static long load(Layout layout, String node, Sizes sizes) {
        return layout.allParts().stream()
                .filter(part -> layout.replicas(part).contains(node))
                .mapToLong(sizes::of)
                .sum();
    }

    private static long count(Layout layout, Predicate<List<String>> replicas) {
        return layout.allParts().stream().map(layout::replicas).filter(replicas).count();
    }

    private static String leaderAtA(List<String> replicas) {
        return replicas.stream()
                .filter(node -> node.startsWith("a"))
                .findFirst()
                .orElseThrow();
    }

    private static long spread(int nodes, ToLongFunction<String> amount) {
        LongSummaryStatistics amounts = names(nodes).mapToLong(amount).summaryStatistics();
        return amounts.getMax() - amounts.getMin();
    }

    private static Stream<String> names(int nodes) {
        return IntStream.rangeClosed(1, nodes).mapToObj(node -> "a-" + node);
    }

    private static Topology topology(int nodes, int parts) {
        return new Topology(
                List.of(site("a", names(nodes)), site("b", Stream.of("b-1", "b-2"))),
                List.of(),
                Settings.DEFAULT.withParts(parts, 1));
    }

    private static Topology.Site site(String name, Stream<String> nodes) {
        return new Topology.Site(
                name,
                "1",
                0,
                0,
                nodes.map(node -> new Topology.Node(node, node, 7000, 7100)).toList());
    }
}
