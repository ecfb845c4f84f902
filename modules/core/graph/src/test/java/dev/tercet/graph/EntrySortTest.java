package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntrySortTest {
    /** Few bits make crowds and repeats. With outliers, nearly all entries share their leading bits at first. */
    @ParameterizedTest
    @CsvSource({"0, 50, 50", "25, 50, 50", "300, 3, 2", "5000, 0, 30", "5000, 0, 0", "9000, 6, 50", "600000, 19, 4"})
    void entriesComeInOrderAndEqualOnesKeepTheirs(int size, int keyBits, int neighbourBits) {
        for (int outliersIn1000 : new int[] {0, 3}) {
            Random random = new Random(size);
            Entries given = new Entries();
            for (int i = 0; i < size; i++) {
                given.add(
                        random.nextLong(1L << (random.nextInt(1_000) < outliersIn1000 ? Sharding.KEY_BITS : keyBits)),
                        random.nextLong(
                                1L << (random.nextInt(1_000) < outliersIn1000 ? Sharding.KEY_BITS : neighbourBits)));
            }
            int[] expected = IntStream.range(0, size)
                    .boxed()
                    .sorted(Comparator.comparingLong(given::key).thenComparingLong(given::neighbour))
                    .mapToInt(Integer::intValue)
                    .toArray();
            Entries sorted = given.copy(0, size);

            assertThat(new EntrySort(sorted).run()).isEqualTo(expected);
            assertThat(IntStream.range(0, size)
                            .filter(i -> sorted.key(i) != given.key(expected[i])
                                    || sorted.neighbour(i) != given.neighbour(expected[i])))
                    .isEmpty();
        }
    }
}
