package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dialler's contacts are a block of numbers, and every cluster draws its own multiplier. */
class RowSetTest {
    private static final long FIRST = 47_000_000_000L;
    private static final int CONTACTS = 2_000;
    private static final int ROWS = 200;

    @Test
    void aMultiplierNearASimpleFractionSpreadsABlockOfNumbers() {
        for (int divisor = 1; divisor <= 64; divisor++) {
            assertSpreads(Long.divideUnsigned(-1, divisor) | 1, 1);
        }
    }

    @Test
    void soDoesAnyOtherWhateverTheStepBetweenTheNumbers() {
        new Random(1).longs(1_000).forEach(multiplier -> {
            for (int step : new int[] {1, 10, 1 << 10}) {
                assertSpreads(multiplier | 1, step);
            }
        });
    }

    /** With a multiplier of 0, all numbers have the same first cell. */
    @ParameterizedTest
    @ValueSource(longs = {0, 0x5851f42d4c957f2dL})
    void itHoldsWhatASetWouldThroughFlipsAndNewRows(long multiplier) {
        Random random = new Random(1);
        RowSet set = new RowSet(multiplier);
        for (int round = 0; round < 100; round++) {
            int range = 1 + random.nextInt(1_000);
            NavigableSet<Long> expected = new TreeSet<>();
            random.longs(range / 2, FIRST, FIRST + range).forEach(expected::add);
            expected.forEach(set.begin()::add);
            set.fill(range);
            random.longs(range, FIRST, FIRST + range).forEach(number -> {
                set.flip(number);
                if (!expected.add(number)) {
                    expected.remove(number);
                }
            });

            LongList list = new LongList();
            LongStream.range(FIRST, FIRST + range).forEach(list::add);
            set.keepLikely(list, 0);
            set.keepPresent(list);

            assertThat(LongStream.of(list.toArray()).boxed().toList()).isEqualTo(List.copyOf(expected));
        }
    }

    /** Each row gets another multiplier, so a few are unlucky. There are as many rows as a small epoch has. */
    private static void assertSpreads(long multiplier, int step) {
        RowSet set = new RowSet(multiplier);
        long[] numbers =
                LongStream.range(0, CONTACTS).map(i -> FIRST + i * step).toArray();
        short[] chains = new short[16 * CONTACTS];
        double[] probes = DoubleStream.generate(() -> probesPerNumber(set, numbers, chains))
                .limit(ROWS)
                .toArray();

        assertThat(DoubleStream.of(probes).sum() / ROWS)
                .as("the mean of the probes")
                .isLessThan(2);
        assertThat(DoubleStream.of(probes).filter(ofRow -> ofRow >= 2).count())
                .as("unlucky rows")
                .isLessThan(ROWS / 15);
    }

    /** The places in a cell's chain that a search passes, on average. */
    private static double probesPerNumber(RowSet set, long[] numbers, short[] chains) {
        set.begin().addAll(numbers, 0, numbers.length);
        set.fill(0);
        Arrays.fill(chains, (short) 0);
        long probes = 0;
        for (long number : numbers) {
            probes += ++chains[set.firstCell(number)];
        }
        return (double) probes / numbers.length;
    }
}
