package dev.tercet.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Every slice of every site under a random plan, wired together the way the cluster does it. */
final class Sites implements AutoCloseable {
    final Map<Long, Long> closed = new TreeMap<>();
    final Map<Long, Long> contacts = new TreeMap<>();
    long triangles;
    long edges;

    private final Random random;
    private final long seed;
    private final Homes homes;
    private final Plan plan;
    private final List<Site> sites = new ArrayList<>();

    Sites(Random random, int regions, int maxParts) {
        this.random = random;
        seed = random.nextLong();
        homes = homes(regions, seed);
        plan = randomPlan(regions);
        for (int site = 0; site < regions; site++) {
            sites.add(new Site(site, 1 + random.nextInt(maxParts)));
        }
    }

    /** Region r has the prefix 1r. */
    static Homes homes(int regions, long seed) {
        List<Topology.Site> sites = IntStream.range(0, regions)
                .mapToObj(r -> new Topology.Site("s" + r, "1" + r, 1, 1, null))
                .toList();
        return new Homes(new Topology(sites, List.of(), null), seed);
    }

    /** A graph whose site counts everything. */
    static SliceGraph single(int index, int parts, int threads) {
        Plan plan = new Plan(Collections.nCopies(Regions.triples(2), 0), List.of(0, 1), List.of(0, 1), List.of());
        return new SliceGraph(homes(2, 1), plan, 0, index, parts, 1, threads);
    }

    static List<List<Long>> list(Edges edges) {
        return IntStream.range(0, edges.size())
                .mapToObj(i -> List.of(edges.first(i), edges.second(i)))
                .toList();
    }

    /** Sifts the next epoch everywhere, and checks that each site reports just what it has not seen. */
    void sift(List<List<Long>> records) {
        for (Site site : sites) {
            List<List<Long>> held = records.stream()
                    .filter(edge -> isIn(plan.counted(site.number), edge))
                    .toList();
            List<List<Long>> unseen = new ArrayList<>();
            for (SliceGraph slice : site.slices) {
                unseen.addAll(list(slice.sift(shuffled(held))));
            }
            List<List<Long>> expected = held.stream().filter(site.seen::add).toList();
            assertThat(unseen).hasSameSizeAs(expected);
            assertThat(new HashSet<>(unseen)).isEqualTo(new HashSet<>(expected));
            site.firstSeen.add(unseen);
        }
    }

    void apply(int epoch) {
        for (Site site : sites) {
            for (SliceGraph slice : site.slices) {
                Credits credits = slice.apply(shuffled(site.firstSeen(epoch, true)));
                triangles += credits.triangles();
                edges += credits.edges();
                assertThat(LongStream.of(credits.subscribers())
                                .limit(credits.size())
                                .distinct()
                                .count())
                        .isEqualTo(credits.size());
                for (int row = 0; row < credits.size(); row++) {
                    add(closed, credits.subscribers()[row], credits.closed()[row]);
                    add(contacts, credits.subscribers()[row], credits.contacts()[row]);
                }
            }
        }
    }

    /** Rebuilds one slice from its site's log, which must have been applied to its end. */
    void restartOne() {
        Site site = sites.get(random.nextInt(sites.size()));
        int index = random.nextInt(site.slices.length);
        site.slices[index].close();
        site.open(index);
        for (int epoch = 0; epoch < site.firstSeen.size(); epoch++) {
            site.slices[index].keep(shuffled(site.firstSeen(epoch, false)));
            if (random.nextBoolean()) {
                site.slices[index].load(shuffled(site.firstSeen(epoch, true)));
            } else {
                site.slices[index].apply(shuffled(site.firstSeen(epoch, true)));
            }
        }
    }

    /** All slices' pages, merged. */
    List<Long> page(Function<SliceGraph, long[]> query) {
        List<Long> merged = new ArrayList<>();
        for (Site site : sites) {
            for (SliceGraph slice : site.slices) {
                long[] page = query.apply(slice);
                assertThat(page).isSorted();
                LongStream.of(page).forEach(merged::add);
            }
        }
        Collections.sort(merged);
        return merged;
    }

    @Override
    public void close() {
        for (Site site : sites) {
            for (SliceGraph slice : site.slices) {
                slice.close();
                assertThat(slice.bytes()).isZero();
            }
        }
    }

    private static void add(Map<Long, Long> totals, long subscriber, long more) {
        if (more != 0) {
            totals.merge(subscriber, more, Long::sum);
        }
    }

    private boolean isIn(long classes, List<Long> edge) {
        return (classes >>> homes.edgeClass(edge.get(0), edge.get(1)) & 1) != 0;
    }

    private Edges shuffled(List<List<Long>> edges) {
        List<List<Long>> order = new ArrayList<>(edges);
        Collections.shuffle(order, random);
        return Edges.wrap(
                order.stream().flatMap(List::stream).mapToLong(end -> end).toArray());
    }

    private Plan randomPlan(int regions) {
        List<Integer> owners = random.ints(Regions.triples(regions), 0, 1 + random.nextInt(regions))
                .boxed()
                .toList();
        List<Integer> tallySites = IntStream.range(0, regions).boxed().toList();
        Plan counting = new Plan(owners, List.of(), tallySites, List.of());
        List<Long> held = tallySites.stream()
                .map(site -> counting.counted(site) | random.nextLong(1L << Regions.classes(regions)))
                .toList();
        return new Plan(owners, tallySites, tallySites, List.of());
    }

    private final class Site {
        final int number;
        final SliceGraph[] slices;
        final Set<List<Long>> seen = new HashSet<>();
        final List<List<List<Long>>> firstSeen = new ArrayList<>();

        Site(int number, int parts) {
            this.number = number;
            slices = new SliceGraph[parts];
            IntStream.range(0, parts).forEach(this::open);
        }

        void open(int index) {
            slices[index] = new SliceGraph(homes, plan, number, index, slices.length, seed, 1 + random.nextInt(4));
        }

        List<List<Long>> firstSeen(int epoch, boolean counted) {
            long classes = plan.counted(number);
            return firstSeen.get(epoch).stream()
                    .filter(edge -> isIn(classes, edge) == counted)
                    .toList();
        }
    }
}
