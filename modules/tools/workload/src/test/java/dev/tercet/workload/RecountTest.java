package dev.tercet.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Numbers;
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
        LongFunction<Workload.Totals> everyone = full.everyoneAtTheEnd();
        full.subscribers()
                .numbers()
                .forEach(number -> assertThat(everyone.apply(number)).isEqualTo(naive.totals(number)));
    }
}
