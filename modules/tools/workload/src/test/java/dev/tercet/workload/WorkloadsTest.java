package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Homes;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.Topology;
import dev.tercet.workload.Spec.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@net.jqwik.api.Tag("slow")
class WorkloadsTest {
    private static final Topology HALVARD = Topology.halvard();
    private static final List<Spec.Site> SITES = Spec.sitesOf(HALVARD);

    @Property(tries = 100)
    void aRecordDependsOnlyOnItsPlace(
            @ForAll Kind kind, @ForAll @IntRange(min = 2, max = 8) int sites, @ForAll long seed) {
        Random random = new Random(seed);
        List<Spec.Site> uneven = IntStream.range(0, sites)
                .mapToObj(site -> new Spec.Site("s" + site, "" + (site + 1) * 333, 1 + random.nextInt(9)))
                .toList();
        Spec spec = new Spec(
                kind,
                seed,
                uneven,
                20_000,
                kind == Kind.SETTLED ? 10_000 : 0,
                100,
                random.nextDouble(0.01, 1),
                random.nextBoolean(),
                1 + random.nextInt(3));
        int site = random.nextInt(sites);
        long[] whole = spec.workload().batch(site, 0, 20_000);
        Workload again = Json.read(Json.write(spec), Spec.class).workload();
        for (int from = 0, size; from < 20_000; from += size) {
            size = Math.min(20_000 - from, 1 + random.nextInt(200));
            assertThat(again.batch(site, from, size)).isEqualTo(Arrays.copyOfRange(whole, 2 * from, 2 * (from + size)));
        }
        assertThat(Arrays.stream(whole).allMatch(Numbers::isValid)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, 3_000_000})
    void aFinishedCarrierRunIsLoaded(long records) {
        Spec spec = Spec.of(Kind.CARRIER, HALVARD, records, 1);
        GraphShape shape = GraphShape.of(spec, 0, records);
        assertThat(shape.repeats()).isBetween(0.47, 0.5);
        assertThat(shape.meanDegree()).isBetween(20.0, 25.0);
        assertThat(shape.trianglesPerEdge()).isGreaterThanOrEqualTo(1);
        assertThat(shape.largestDegree()).isGreaterThan(500);
        assertThat(GraphShape.of(spec, 0, records / 10).repeats()).isBetween(0.45, 0.52);
        assertThat(GraphShape.of(spec, 0, 3 * records / 2).repeats()).isBetween(0.45, 0.52);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000_000, 20_000_000_000L})
    void carrierTrafficHasTheReferenceMixAtAnySize(long records) {
        Spec spec = Spec.of(Kind.CARRIER, HALVARD, records, 2);
        Mix mix = Mix.of(spec, Records.of(spec, records - 500_000, records));
        assertThat(mix.acrossHomes()).isBetween(0.145, 0.155);
        assertThat(mix.outside()).isBetween(0.047, 0.053);
        assertThat(mix.awayFromHome()).isBetween(0.028, 0.032);
    }

    @Test
    void twentyBillionRecordsComeFromNineHundredMillionPeople() {
        assertThat(new Society(Spec.of(Kind.CARRIER, HALVARD, 20_000_000_000L, 1)).people(0))
                .isEqualTo(180_000_000);
    }

    @Test
    void plantedRingsAreCliquesThatCloseWhenListedAcrossSitesAndHomes() {
        Spec spec = new Spec(Kind.HUBS, 3, SITES, 100_000, 0, 1_000, Spec.DEFAULT_NEW_SHARE, true, 1);
        List<Workload.Ring> rings = spec.workload().rings(0, spec.records());
        NaiveGraph whole = naive(spec, 0, spec.records());
        assertThat(rings).hasSize(5).allSatisfy(ring -> {
            NaiveGraph window = naive(spec, ring.fromRecord(), ring.untilRecord());
            long others = ring.members().size() - 1;
            Workload.Totals clique = new Workload.Totals(others * (others - 1) / 2, others);
            assertThat(ring.members())
                    .allMatch(member -> window.totals(member).equals(clique)
                            && whole.totals(member).equals(clique));
            assertThat(ring.members().stream().map(spec.homes()::of).distinct()).hasSize(3);
            assertThat(Records.of(spec, ring.fromRecord(), ring.untilRecord()).pieces())
                    .allMatch(piece -> Arrays.stream(piece.ends().get()).anyMatch(ring.members()::contains));
        });
    }

    @Test
    void warmIsDenseAndRepeatsEveryContactButCloseOnesMost() {
        Spec spec = Spec.of(Kind.WARM, HALVARD, 14_000_000, 1);
        GraphShape shape = GraphShape.of(spec, 0, spec.records());
        assertThat(shape.repeats()).isBetween(0.945, 0.96);
        assertThat(shape.meanDegree()).isBetween(180.0, 220.0);

        // Of 100,000 edges, the first and the last tenth get ln(21) / ln(201) and ln(201 / 181) / ln(201) of repeats.
        long[] edges = new Spec(Kind.WARM, 1, SITES, 700_000, 6_100, 1_000, 1, true, 10)
                .workload()
                .batch(0, 0, 100_000);
        long[] calls = spec.workload().batch(0, 2_000_000, 20_000);
        assertThat(shareAmong(calls, Arrays.copyOfRange(edges, 0, 20_000))).isBetween(0.5, 0.56);
        assertThat(shareAmong(calls, Arrays.copyOfRange(edges, 180_000, 200_000)))
                .isBetween(0.012, 0.06);
    }

    @Test
    void aStormIsMostlyNewEdgesAndAThirdTouchAHub() {
        Spec spec = Spec.of(Kind.STORM, HALVARD, 2_000_000, 1);
        assertThat(GraphShape.of(spec, 0, spec.records()).repeats()).isLessThan(0.15);
        Hubs workload = new Hubs(spec);
        List<Long> hubs = IntStream.range(0, Hubs.HUBS).mapToObj(workload::hub).toList();
        for (long first : new long[] {0, 380_000}) {
            assertThat(Arrays.stream(workload.batch(1, first, 9_000))
                            .filter(hubs::contains)
                            .count())
                    .isGreaterThan(3_000);
        }
    }

    @Test
    void oneRegionHasOnlyTheFirstPrefixAtEverySite() {
        Spec spec = Spec.of(Kind.ONE_REGION, HALVARD, 1_000_000, 1);
        assertThat(GraphShape.of(spec, 0, spec.records()).repeats()).isLessThan(0.2);
        Homes homes = spec.homes();
        for (int site = 0; site < SITES.size(); site++) {
            assertThat(Arrays.stream(spec.workload().batch(site, 0, 50_000)))
                    .allMatch(number -> homes.hasPrefix(number) && homes.of(number) == 0);
        }
    }

    @Test
    void steadyRepeatsAWorkingSetThatTurnsOver() {
        Spec spec = new Spec(Kind.STEADY, 1, SITES, 1, 0, 40_000, 0.05, true, 10);
        long window = Spec.STEADY_RETENTION_S * spec.paceRecordsPerS();
        long early = GraphShape.of(spec, 2 * window, 3 * window).edges();
        long late = GraphShape.of(spec, 20 * window, 21 * window).edges();
        assertThat((double) late / early).isBetween(0.9, 1.1);
        long arrived = GraphShape.of(spec, 20 * window, 22 * window).edges() - late;
        assertThat((double) arrived / window).isBetween(0.03, 0.1);
    }

    @Test
    void kroneckerHasNoLocalityFewRepeatsAndManyTriangles() {
        Spec spec = Spec.of(Kind.KRONECKER, HALVARD, 16 << 17, 1);
        GraphShape shape = GraphShape.of(spec, 0, spec.records());
        assertThat(shape.repeats()).isLessThan(0.115);
        assertThat(shape.trianglesPerEdge()).isGreaterThan(18);
        Mix mix = Mix.of(spec, Records.of(spec, 0, spec.records()));
        assertThat(mix.acrossHomes()).isBetween(0.78, 0.82);
        assertThat(mix.awayFromHome()).isBetween(0.62, 0.66);
    }

    @Test
    void hubsGrowShareNeighboursAndThenAllJoinAtOnce() {
        Spec spec = new Spec(Kind.HUBS, 1, SITES, 300_000, 0, 1_000, Spec.DEFAULT_NEW_SHARE, true, 1);
        Hubs workload = new Hubs(spec);
        List<Long> hubs = IntStream.range(0, Hubs.HUBS).mapToObj(workload::hub).toList();
        NaiveGraph before = naive(spec, 0, 225_000);
        NaiveGraph tenSeconds = naive(spec, 225_000, 235_000);
        NaiveGraph later = naive(spec, 235_000, 300_000);
        assertThat(workload.watch()).containsAll(hubs);
        for (long hub : hubs) {
            assertThat(before.contactsOf(hub)).hasSize(5_000).doesNotContainAnyElementsOf(hubs);
            assertThat(hubs)
                    .allMatch(other -> before.contactsOf(other).stream()
                                    .filter(before.contactsOf(hub)::contains)
                                    .count()
                            >= 2_000);
            assertThat(tenSeconds.contactsOf(hub)).hasSize(9).isSubsetOf(hubs);
            assertThat(later.contactsOf(hub)).isNotEmpty().isSubsetOf(hubs);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {380, 100_003})
    void theLatticeMatchesItsClosedForm(long records) {
        Spec spec = Spec.of(Kind.LATTICE, HALVARD, records, 1);
        assertThat(spec.workload().closedForm())
                .contains(naive(spec, 0, records).totals(Recount.GRAPH));
    }

    @Test
    void aDenseSortedLatticeMatchesItsClosedFormToo() {
        Spec spec = new Spec(Kind.SORTED, 1, SITES, 100_003, 0, 1_000, 1, true, 3);
        assertThat(spec.workload().closedForm())
                .contains(naive(spec, 0, 100_003).totals(Recount.GRAPH))
                .contains(new Workload.Totals(3_030 * 33 * 16, 3_030 * 33));
    }

    @Test
    void theOptionsChangeWhatTheyName() {
        Spec scattered = new Spec(Kind.CARRIER, 1, SITES, 500_000, 0, 1_000, Spec.DEFAULT_NEW_SHARE, false, 1);
        assertThat(Mix.of(scattered, Records.of(scattered, 0, 500_000)).acrossHomes())
                .isBetween(0.77, 0.83);
        assertThat(GraphShape.of(new Spec(Kind.CARRIER, 1, SITES, 500_000, 0, 100_000, 0.05, true, 1), 0, 500_000)
                        .repeats())
                .isBetween(0.945, 0.955);
        assertThat(GraphShape.of(new Spec(Kind.CARRIER, 1, SITES, 900_000, 0, 1_000, 0.5, true, 8), 0, 900_000)
                        .trianglesPerEdge())
                .isGreaterThan(7);
    }

    @Test
    void exportsEachSitesShareAsLittleEndianPairs(@TempDir Path folder) throws IOException {
        List<Spec.Site> sites = List.of(new Spec.Site("big", "47", 9), new Spec.Site("small", "34", 1));
        Spec spec = new Spec(Kind.CARRIER, 1, sites, 100_000, 0, 1_000, 0.5, true, 1);
        Export export = Export.write(folder, spec, List.of(0, 1), 0, 100_000);
        long[] small = new long[20_000];
        ByteBuffer.wrap(Files.readAllBytes(folder.resolve("small.bin")))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(small);
        assertThat(small).isEqualTo(spec.workload().batch(1, 0, 10_000));
        assertThat(folder.resolve("big.bin")).hasSize(16 * 90_000);
        assertThat(Json.read(Files.readAllBytes(folder.resolve("workload.json")), Export.class))
                .isEqualTo(export);
    }

    private static double shareAmong(long[] calls, long[] edges) {
        NaiveGraph graph = new NaiveGraph();
        graph.add(edges);
        return IntStream.range(0, calls.length / 2)
                        .filter(call -> graph.contactsOf(calls[2 * call]).contains(calls[2 * call + 1]))
                        .count()
                / (calls.length / 2.0);
    }

    private static NaiveGraph naive(Spec spec, long fromRecord, long untilRecord) {
        NaiveGraph graph = new NaiveGraph();
        Records.of(spec, fromRecord, untilRecord)
                .pieces()
                .forEach(piece -> graph.add(piece.ends().get()));
        return graph;
    }
}
