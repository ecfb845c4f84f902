package dev.tercet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final Topology HALVARD = Topology.halvard();
    private static final int OSLO = 0;
    private static final int OREGON = 3;
    private static final int SINGAPORE = 4;

    /**
     * The fewest copies of traffic without locality that a plan can make, if it spreads the graph as well as the tests
     * here demand. experiments/planner-bounds computes them, and says among which plans.
     */
    private static final double FEWEST_COPIES = 2.528;

    private static final double FEWEST_COPIES_OF_A_CARRIERS_PLAN = 3.064;

    @Property(tries = 60)
    void everyDutyIsAtTwoLiveSitesAndARetirementKeepsWhatItCan(
            @ForAll @IntRange(min = 2, max = 8) int sites, @ForAll Settings.Routing routing, @ForAll long seed) {
        Random random = new Random(seed);
        Topology topology = randomTopology(sites, routing, random);
        Set<Integer> retired =
                random.ints(random.nextInt(sites - 1), 0, sites).boxed().collect(Collectors.toSet());
        long[][] records = new long[sites][Regions.classes(sites)];
        Arrays.stream(records).forEach(row -> Arrays.setAll(row, _ -> random.nextInt(3) * random.nextLong(1000)));
        Traffic traffic = random.nextBoolean() ? Traffic.expected(topology) : Traffic.measured(records);

        Layout first = Planner.layout(topology, traffic);
        Plan plan = Planner.withoutSites(first.plan(), topology, retired, traffic);

        assertThat(plan.owners())
                .hasSize(Regions.triples(sites))
                .isEqualTo(first.plan().owners());
        for (int site = 0; site < sites; site++) {
            assertThat(plan.partners().get(site))
                    .doesNotContain(site)
                    .doesNotHaveDuplicates()
                    .noneMatch(retired::contains);
            assertThat(List.of(plan.home(site), plan.shadow(site)))
                    .doesNotHaveDuplicates()
                    .noneMatch(retired::contains);
            int shadow = first.plan().shadow(site);
            if (!retired.contains(site)) {
                assertThat(plan.home(site)).isEqualTo(site);
                assertThat(plan.partners().get(site)).hasSize(sites - retired.size() - 1);
            }
            if (!retired.contains(shadow)) {
                assertThat(retired.contains(site) ? plan.home(site) : plan.shadow(site))
                        .isEqualTo(shadow);
            }
            int atHome = Math.min(2, topology.nodeNames(site).size());
            for (List<String> replicas : first.hosts().get(site)) {
                assertThat(replicas)
                        .doesNotHaveDuplicates()
                        .hasSize(atHome + Math.min(2, topology.nodeNames(shadow).size()));
                assertThat(topology.nodeNames(site)).containsAll(replicas.subList(0, atHome));
                assertThat(topology.nodeNames(shadow)).containsAll(replicas.subList(atHome, replicas.size()));
            }
        }
    }

    @Test
    void aReplanKeepsAGoodPlanAndARestoredSiteGetsItsDutyBack() {
        Traffic traffic = Traffic.expected(HALVARD);
        Plan plan = plan(HALVARD);
        assertThat(Planner.withBetterSites(plan, plan.homes(), HALVARD, Set.of(), traffic)
                        .shadows())
                .isEqualTo(plan.shadows());
        Plan without = Planner.withoutSites(plan, HALVARD, Set.of(OSLO), traffic);
        Plan restored = Planner.withBetterSites(without, plan.homes(), HALVARD, Set.of(), traffic);
        assertThat(restored.homes()).isEqualTo(plan.homes());
        assertThat(restored.owners()).isEqualTo(plan.owners());
    }

    /** Without a replica it could answer nothing while it is cut off. */
    @Test
    void aDistantSiteWithoutARegionGetsAShadowWithinItsShare() {
        assertThat(shareOfADistantSite(null)).isPositive();
        assertThat(shareOfADistantSite(0.0001)).isLessThanOrEqualTo(0.0001);
    }

    @Test
    void theSameInputGivesTheSamePlan() {
        assertThat(plan(HALVARD)).isEqualTo(plan(Topology.halvard()));
    }

    /** These limits are about 1% above the forecasts, so that any worse plan is noticed. */
    @Test
    void carrierTrafficCrossesLittleMoreThanOnceAndSitesShareTheWork() {
        Forecast forecast = forecast(HALVARD, 1);
        assertThat(forecast.copies()).isBetween(1.0, 1.35);
        assertThat(Collections.max(forecast.shares())).isLessThan(0.54);
        assertThat(plan(HALVARD).shadows()).doesNotHaveDuplicates();
        assertThat(forecast.excesses()).isEmpty();
    }

    @Test
    void trafficWithoutLocalityStaysWellBelowBroadcast() {
        Forecast forecast = forecast(HALVARD, 0);
        assertThat(forecast.copies()).isLessThanOrEqualTo(FEWEST_COPIES);
        assertThat(Collections.max(forecast.shares())).isLessThanOrEqualTo(0.84);
    }

    @Test
    void thePlanForCarrierTrafficCopesWithoutLocalityToo() {
        Forecast surprised = Forecast.of(HALVARD, Set.of(), Traffic.expected(HALVARD, 0), plan(HALVARD));
        assertThat(surprised.copies()).isLessThanOrEqualTo(FEWEST_COPIES_OF_A_CARRIERS_PLAN);
    }

    @Test
    void broadcastSendsFourCopiesAndCentralOverloadsOneSite() {
        assertThat(forecast(routed(Settings.Routing.BROADCAST), 1).copies()).isBetween(3.999, 4.001);
        assertThat(Collections.max(forecast(routed(Settings.Routing.CENTRAL), 1).shares()))
                .isBetween(0.999, 1.001);
    }

    @Test
    void aLongerOrNarrowerLinkIsAvoided() {
        int partner = plan(HALVARD).partners().get(OSLO).getFirst();
        assertThat(plan(withLink(OSLO, partner, 1_000, 10_000))
                        .partners()
                        .get(OSLO)
                        .getFirst())
                .isNotEqualTo(partner);
        Forecast narrow = forecast(withLink(OSLO, partner, 40, 10), 1);
        assertThat(narrow.mbitS().get(OSLO).get(partner)).isLessThanOrEqualTo(5);
        assertThat(narrow.excesses()).isEmpty();
    }

    @Test
    void aSiteStaysWithinItsShareOrTheForecastSaysSo() {
        assertThat(forecast(withMaxShare(OREGON, 0.1), 1).shares().get(OREGON)).isLessThanOrEqualTo(0.1);
        Topology small = withMaxShare(SINGAPORE, 0.1);
        assertThat(Forecast.of(small, Set.of(), Traffic.expected(small), plan(HALVARD))
                        .excesses())
                .containsExactly("site singapore holds more than its max_share");
    }

    private static Plan plan(Topology topology) {
        return Planner.plan(topology, Traffic.expected(topology));
    }

    private static double shareOfADistantSite(Double maxShare) {
        List<Topology.Site> sites = new ArrayList<>(HALVARD.sites());
        List<Topology.Link> links = new ArrayList<>(HALVARD.links());
        sites.forEach(site -> links.add(new Topology.Link(List.of(site.name(), "perth"), 300, 1_000)));
        sites.add(new Topology.Site("perth", Topology.Site.NO_REGION, 0, 1_000, null, maxShare));
        Topology larger = new Topology(sites, links, null);
        Plan added = Planner.withNewSite(plan(HALVARD), larger, Set.of(sites.size() - 1));
        Traffic traffic = Traffic.expected(larger);
        Plan plan = Planner.withBetterSites(added, added.homes(), larger, Set.of(), traffic);
        return Forecast.of(larger, Set.of(), traffic, plan).shares().getLast();
    }

    private static Forecast forecast(Topology topology, double locality) {
        Traffic traffic = Traffic.expected(topology, locality);
        return Forecast.of(topology, Set.of(), traffic, Planner.plan(topology, traffic));
    }

    private static Topology routed(Settings.Routing routing) {
        return new Topology(HALVARD.sites(), HALVARD.links(), HALVARD.settings().withRouting(routing));
    }

    private static Topology withLink(int a, int b, double roundTripMs, double mbitS) {
        List<Topology.Link> links = new ArrayList<>(HALVARD.links());
        links.set(
                links.indexOf(HALVARD.link(a, b)),
                new Topology.Link(HALVARD.link(a, b).between(), roundTripMs, mbitS));
        return new Topology(HALVARD.sites(), links, null);
    }

    private static Topology withMaxShare(int site, double share) {
        List<Topology.Site> sites = new ArrayList<>(HALVARD.sites());
        Topology.Site old = sites.get(site);
        sites.set(site, new Topology.Site(old.name(), old.prefix(), old.subscribers(), old.recordsPerS(), null, share));
        return new Topology(sites, HALVARD.links(), null);
    }

    private static Topology randomTopology(int count, Settings.Routing routing, Random random) {
        List<Topology.Site> sites = new ArrayList<>();
        List<Topology.Link> links = new ArrayList<>();
        for (int site = 0; site < count; site++) {
            String name = "s" + site;
            List<Topology.Node> nodes = IntStream.range(0, 1 + random.nextInt(6))
                    .mapToObj(node -> new Topology.Node(name + "-" + node, name + "-" + node, 7000, 8000))
                    .toList();
            sites.forEach(other -> links.add(
                    new Topology.Link(List.of(other.name(), name), random.nextInt(300), 1 + random.nextInt(1000))));
            sites.add(new Topology.Site(name, "1" + site, 0, random.nextInt(3) * 200_000L, nodes));
        }
        return TopologyFile.validate(new Topology(sites, links, Settings.DEFAULT.withRouting(routing)));
    }
}
