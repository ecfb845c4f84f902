package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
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
            assertThat(probesPerNumber(Long.divideUnsigned(-1, divisor) | 1, 1)).isLessThan(2);
        }
    }

    @Test
    void soDoesAnyOtherWhateverTheStepBetweenTheNumbers() {
        new Random(1).longs(100).forEach(multiplier -> {
            for (int step : new int[] {1, 10, 1 << 10}) {
                assertThat(probesPerNumber(multiplier | 1, step)).isLessThan(2);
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

    /** The places in a cell's chain that a search passes, on average over as many rows as a small epoch has. */
    private static double probesPerNumber(long multiplier, int step) {
        RowSet set = new RowSet(multiplier);
        long probes = 0;
        for (int row = 0; row < ROWS; row++) {
            long[] numbers =
                    LongStream.range(0, CONTACTS).map(i -> FIRST + i * step).toArray();
            set.begin().addAll(numbers, 0, CONTACTS);
            set.fill(0);
            int[] chains = new int[16 * CONTACTS];
            for (long number : numbers) {
                probes += ++chains[set.firstCell(number)];
            }
        }
        return (double) probes / ROWS / CONTACTS;
    }
}
