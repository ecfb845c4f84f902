package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy.Era;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Topology;
import dev.tercet.workload.History.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettledTest {
    private static final int EPOCH_MS = 250;
    private static final long FIRST_EPOCH = 7_000_000_001L;
    private static final long START_MS = FIRST_EPOCH * EPOCH_MS;
    private static final long WINDOW_S = 600;

    /** Few stamps, so that the edges of one triangle often change together. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCountsMatchAGraphThatTakesEveryRecordAndDeparture(boolean isPaced) {
        Settled workload = new Settled(spec(2_000, 1));
        Lift graph = workload.graph();
        Departures departures = new Departures(forgetting(isPaced), LongStream.empty());
        NaiveGraph naive = new NaiveGraph();
        Map<Long, List<long[]>> leaving = new TreeMap<>();
        FirstRows rows = workload.firstRows(-1);
        graph.subscribers()
                .forEach(place -> rows.contacts(place, 0, (contact, periods) -> {
                    long[] edge = {graph.number(place), contact};
                    naive.add(edge);
                    if (periods > Settled.OLDEST_ACTIVE_PERIODS) {
                        leaving.computeIfAbsent(departures.endOfOverdue(edge[0], edge[1]), _ -> new ArrayList<>())
                                .add(edge);
                    }
                }));
        Lift.Counts atStart = graph.counts();
        assertThat(atStart.ofGraph()).isEqualTo(naive.totals(Recount.GRAPH));
        assertThat(graph.subscribers()).allMatch(place -> atStart.of(place).equals(naive.totals(graph.number(place))));

        // They overlap, leave gaps, come out of order, and go on beyond the last coming edge.
        Random random = new Random(1);
        List<Batch> batches = IntStream.range(0, 150)
                .mapToObj(i -> saved(i % 5, random.nextInt(40_000), 2_001, START_MS + 250 + 750L * random.nextInt(30)))
                .toList();
        long[] stamps =
                LongStream.rangeClosed(0, 200).map(i -> START_MS + i * EPOCH_MS).toArray();
        SettledCounts truth = new SettledCounts(workload, batches, forgetting(isPaced), Arrays.stream(stamps));
        for (long stamp : stamps) {
            leaving.getOrDefault(stamp, List.of()).forEach(edge -> naive.remove(edge[0], edge[1]));
            batches.stream()
                    .filter(batch -> batch.stamp() == stamp)
                    .forEach(batch -> naive.add(workload.batch(batch.site(), batch.firstRecord(), batch.records())));
            assertThat(truth.at(Recount.GRAPH, stamp)).isEqualTo(naive.totals(Recount.GRAPH));
            assertThat(workload.watch())
                    .allMatch(number -> truth.at(number, stamp).equals(naive.totals(number)));
        }
        Verdict.Turnover turnover = truth.turnover(START_MS, stamps[stamps.length - 1]);
        assertThat(turnover.departed())
                .isEqualTo(leaving.values().stream().mapToInt(List::size).sum() / 2);
        assertThat(turnover.arrived()).isGreaterThan(turnover.departed() / 2);
    }

    /** A hub is erased twice, once with a person who is among its contacts, while all of them go on being called. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCountsFollowErasures(boolean expires) {
        Settled workload = new Settled(spec(2_000, 1));
        Lift graph = workload.graph();
        long hub = graph.number(graph.base.firstHub);
        List<Long> several = List.of(hub, graph.number(graph.across(graph.base.firstArc(graph.base.firstHub), 1)));
        List<Privacy.Order> orders =
                List.of(order(8, 12, List.of(hub)), order(40, 3, several), order(60, 1, workload.watch()));
        Privacy.Retention retention =
                expires ? forgetting(false).retention() : new Privacy.Retention(0, 0, List.of(), EPOCH_MS, 2, "42");
        History.Forgetting forgetting = new History.Forgetting(retention, "salt", orders);
        Departures departures = new Departures(forgetting, graph.places().mapToLong(graph::number));
        NaiveGraph naive = new NaiveGraph();
        Map<List<Long>, Long> ends = new HashMap<>();
        FirstRows rows = workload.firstRows(-1);
        graph.subscribers()
                .forEach(place -> rows.contacts(place, 0, (contact, periods) -> {
                    long number = graph.number(place);
                    naive.add(new long[] {number, contact});
                    long expiry = periods > Settled.OLDEST_ACTIVE_PERIODS
                            ? departures.endOfOverdue(number, contact)
                            : Departures.NEVER;
                    ends.put(pair(number, contact), Math.min(expiry, departures.endByErasure(number, contact, 0)));
                }));
        Random random = new Random(2);
        List<Batch> batches = IntStream.range(0, 200)
                .mapToObj(i -> saved(i % 5, random.nextInt(40_000), 2_001, START_MS + EPOCH_MS * (1 + i / 2L)))
                .toList();
        long[] stamps =
                LongStream.rangeClosed(0, 100).map(i -> START_MS + i * EPOCH_MS).toArray();

        SettledCounts truth = new SettledCounts(workload, batches, forgetting, Arrays.stream(stamps));
        for (long stamp : stamps) {
            ends.forEach((edge, end) -> {
                if (end == stamp) {
                    naive.remove(edge.getFirst(), edge.getLast());
                }
            });
            for (Batch batch :
                    batches.stream().filter(one -> one.stamp() == stamp).toList()) {
                long[] calls = workload.batch(batch.site(), batch.firstRecord(), batch.records());
                for (int at = 0; at < calls.length; at += 2) {
                    if (departures.counts(calls[at], calls[at + 1], stamp)) {
                        naive.add(Arrays.copyOfRange(calls, at, at + 2));
                        ends.put(
                                pair(calls[at], calls[at + 1]),
                                departures.endByErasure(calls[at], calls[at + 1], stamp));
                    }
                }
            }
            assertThat(truth.at(Recount.GRAPH, stamp)).isEqualTo(naive.totals(Recount.GRAPH));
            assertThat(workload.watch())
                    .allMatch(number -> truth.at(number, stamp).equals(naive.totals(number)));
        }
        assertThat(truth.at(hub, START_MS + 60 * EPOCH_MS).edges()).isZero();
        assertThat(truth.at(hub, START_MS + 100 * EPOCH_MS).triangles()).isPositive();
    }

    @Test
    void theCustomersGraphHasItsSizeAndItsWindow() {
        Spec spec = spec(900_000_000, 10);
        Settled workload = new Settled(spec);
        Lift graph = workload.graph();
        assertThat(graph.edges()).isBetween(99_000_000_000L, 101_000_000_000L);
        assertThat(workload.windowS(2_000_000) / 86_400).isBetween(85L, 90L);
        assertThat(graph.hubs().map(graph::contacts).max().orElseThrow()).isBetween(4_000_000, 6_000_000);
        assertThat(graph.counts().ofGraph().triangles() / graph.edges()).isBetween(5L, 20L);

        Mix mix = Mix.of(spec, Records.of(spec, 0, 500_000));
        assertThat(mix.acrossHomes()).isBetween(0.15, 0.2);
        assertThat(mix.outside()).isBetween(0.02, 0.06);
        assertThat(spec.partOf(0, 1_000)).isEqualTo(260);
        assertThat(spec.partOf(4, 1_000)).isEqualTo(140);

        // In so large a graph, only a burst repeats a pair so soon.
        long[] ends = workload.batch(0, 0, 200_000);
        Set<List<Long>> pairs = new HashSet<>();
        IntStream.range(0, 200_000).forEach(i -> pairs.add(List.of(ends[2 * i], ends[2 * i + 1])));
        assertThat(pairs.size()).isBetween(160_000, 180_000);
    }

    /** The baseline runs a frozen copy of this workload. If this fails, make its patch in experiments/baseline again. */
    @Test
    void theGraphAndTheRecordsStayAsTheyAre() {
        Settled workload = new Settled(spec(2_000, 1));
        assertThat(List.of(workload.graph().counts().ofGraph().triangles(), (long)
                        Arrays.hashCode(workload.batch(1, 0, 1_000))))
                .containsExactly(31_576L, -2_006_293_295L);
    }

    @Test
    void aWrongCountIsFoundAndARunThatOutlastsTheActiveEdgesIsNotJudged() {
        Spec spec = spec(2_000, 1);
        Workload.Totals right = new Settled(spec).graph().counts().ofGraph();
        assertThat(check(spec, START_MS, right).problems()).isEmpty();
        assertThat(check(spec, START_MS + 10_000, right).problems())
                .singleElement()
                .asString()
                .startsWith("exact: ");
        assertThat(check(spec, START_MS + 10_000, right).breaksAPromise()).isTrue();
        Verdict late = check(spec, START_MS + 301_000, right);
        assertThat(late.problems().getFirst()).contains("only before stamp " + (START_MS + EPOCH_MS + 300_000));
        assertThat(List.of(late.ok(), late.breaksAPromise())).containsOnly(false);
    }

    @Test
    void tooFewSubscribersAreRefused() {
        assertThatThrownBy(() -> new Settled(spec(0, 10))).hasMessageContaining("--subscribers from 13340");
    }

    @Test
    void aShuffleCanBeUndone() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            long key = random.nextLong();
            long size = 1 + (random.nextLong() >>> random.nextInt(20, 64));
            long index = random.nextLong(size);
            assertThat(Dice.unshuffle(key, Dice.shuffle(key, index, size), size))
                    .isEqualTo(index);
        }
    }

    private static Verdict check(Spec spec, long stamp, Workload.Totals answered) {
        History.Row row = new History.Row(Recount.GRAPH, answered.triangles(), answered.edges());
        History history = new History(
                new History.Run(History.VERSION, spec, START_MS, 0),
                List.of(),
                List.of(new History.Answer(History.Kind.COUNTS, stamp, stamp, stamp, 0, List.of(row), null)),
                List.of(),
                List.of(),
                new History.End(stamp, 0, forgetting(false)));
        return new HistoryCheck(List.of(history), HistoryCheck.Depth.AUTO).run(0, null);
    }

    private static History.Forgetting forgetting(boolean isPaced) {
        List<Era> eras = new ArrayList<>(List.of(new Era(WINDOW_S, FIRST_EPOCH + 1, 0, null)));
        if (isPaced) {
            eras.add(new Era(WINDOW_S, FIRST_EPOCH + 20, 1, new Pace(20, 3)));
        }
        return new History.Forgetting(new Privacy.Retention(WINDOW_S, 0, eras, EPOCH_MS, 2, "42"), "", List.of());
    }

    private static Privacy.Order order(int epoch, int steps, List<Long> numbers) {
        long stamp = START_MS + (long) epoch * EPOCH_MS;
        return new Privacy.Order(
                stamp,
                stamp + 500L * (steps - 1),
                numbers.stream()
                        .map(number -> Privacy.fingerprint("salt", number))
                        .toList());
    }

    private static List<Long> pair(long one, long other) {
        return List.of(Math.min(one, other), Math.max(one, other));
    }

    private static Batch saved(int site, long firstRecord, int records, long stamp) {
        return new Batch(site, firstRecord, records, stamp, History.Outcome.SAVED, stamp, stamp, 0);
    }

    private static Spec spec(long subscribers, int density) {
        Spec.Kind kind = Spec.Kind.SETTLED;
        return new Spec(kind, 1, Spec.sitesOf(Topology.halvard(), kind), 1, subscribers, 1, 0.05, true, density);
    }
}
