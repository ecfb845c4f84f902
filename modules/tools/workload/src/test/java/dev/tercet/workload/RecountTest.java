package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Privacy;
import dev.tercet.model.Numbers;
import dev.tercet.model.RetentionPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RecountTest {
    @Property(tries = 100)
    void agreesWithANaiveCounterAtEveryStampInFullAndOnASample(@ForAll long seed) {
        Random random = new Random(seed);
        long[] numbers =
                random.longs(3 + random.nextInt(150), 1, Numbers.MAX + 1).toArray();
        List<Records.Piece> pieces = new ArrayList<>();
        for (int piece = 0; piece < 20; piece++) {
            long[] ends = IntStream.range(0, 2 * random.nextInt(60))
                    .mapToLong(_ -> numbers[random.nextInt(1 + random.nextInt(numbers.length))])
                    .toArray();
            pieces.add(new Records.Piece(0, random.nextInt(12), ends.length / 2, () -> ends));
        }
        Map<Long, Set<Long>> questions = new HashMap<>();
        LongStream.concat(LongStream.of(Recount.GRAPH), Arrays.stream(numbers))
                .forEach(number ->
                        questions.put(number, random.longs(4, -1, 13).boxed().collect(Collectors.toSet())));
        List<Long> watched = Arrays.stream(numbers)
                .filter(number -> number % (1 + seed % 8 * (seed % 8)) == 0)
                .boxed()
                .toList();

        Recount full = new Recount(new Records(pieces), questions);
        Recount sample = new Recount(Neighbourhood.of(watched, new Records(pieces)), questions);

        NaiveGraph naive = new NaiveGraph();
        LongStream.range(-1, 13).forEach(stamp -> {
            pieces.stream()
                    .filter(piece -> piece.stamp() == stamp)
                    .forEach(piece -> naive.add(piece.ends().get()));
            questions.keySet().stream()
                    .filter(number -> questions.get(number).contains(stamp))
                    .forEach(number -> {
                        assertThat(full.at(number, stamp)).isEqualTo(naive.totals(number));
                        if (watched.contains(number)) {
                            assertThat(sample.at(number, stamp)).isEqualTo(naive.totals(number));
                        }
                    });
        });
        assertThat(full.atTheEnd()).isEqualTo(naive.totals(Recount.GRAPH));
        LongFunction<Workload.Totals> everyone = full.everyoneAt(Recount.THE_END);
        full.subscribers()
                .numbers()
                .forEach(number -> assertThat(everyone.apply(number)).isEqualTo(naive.totals(number)));
    }

    /** Whether the rule for one edge is the cluster's is for {@code ForgettingTest} to show. */
    @Property(tries = 30)
    void agreesWithAGraphThatIsBuiltAnewAtEveryStampWhileEdgesLeaveAndReturn(@ForAll long seed) {
        Random random = new Random(seed);
        List<Records.Piece> pieces = new ArrayList<>();
        for (long stamp = 500; stamp <= 60_000; stamp += 500) {
            long[] ends = random.longs(2L * random.nextInt(6), 1, 10).toArray();
            pieces.add(new Records.Piece(0, stamp, ends.length / 2, () -> ends));
        }
        History.Forgetting forgetting = new History.Forgetting(
                new Privacy.Retention(
                        3, 0, List.of(new RetentionPolicy.Era(3, 0, 0, null)), 100, 2, Long.toString(seed)),
                "salt",
                List.of(new Privacy.Order(30_000, 32_000, List.of(Privacy.fingerprint("salt", 1)))));
        Departures departures = new Departures(forgetting, LongStream.range(1, 10));
        Set<Long> asked = random.longs(10, 0, 90_000).boxed().collect(Collectors.toSet());

        Recount recount = new Recount(new Records(pieces), Map.of(Recount.GRAPH, asked, 1L, asked), forgetting);

        for (long stamp : asked) {
            Map<List<Long>, Long> leaves = new HashMap<>();
            for (Records.Piece piece : pieces) {
                long[] ends = piece.ends().get();
                for (int i = 0; i < ends.length && piece.stamp() <= stamp; i += 2) {
                    if (departures.counts(ends[i], ends[i + 1], piece.stamp())) {
                        leaves.put(
                                List.of(Math.min(ends[i], ends[i + 1]), Math.max(ends[i], ends[i + 1])),
                                departures.end(ends[i], ends[i + 1], piece.stamp()));
                    }
                }
            }
            NaiveGraph naive = new NaiveGraph();
            leaves.values().removeIf(end -> end <= stamp);
            leaves.keySet().forEach(edge -> naive.add(new long[] {edge.getFirst(), edge.getLast()}));
            assertThat(recount.at(Recount.GRAPH, stamp)).isEqualTo(naive.totals(Recount.GRAPH));
            assertThat(recount.at(1, stamp)).isEqualTo(naive.totals(1));
            assertThat(recount.everyoneAt(stamp).apply(2)).isEqualTo(naive.totals(2));
        }
    }
}
