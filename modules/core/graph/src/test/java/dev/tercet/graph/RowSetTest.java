package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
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

    @Test
    void aMultiplierNearASimpleFractionSpreadsABlockOfNumbers() {
        for (int divisor = 1; divisor <= 64; divisor++) {
            assertThat(probesPerNumber(Long.divideUnsigned(-1, divisor) | 1, 1)).isLessThan(2);
        }
    }

    @Test
    void soDoesAnyOtherWhateverTheStepBetweenTheNumbers() {
        new Random(1).longs(1_000).forEach(multiplier -> {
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
            LongList list = new LongList();
            expected.forEach(list::add);
            set.setTo(list, range);
            random.longs(range, FIRST, FIRST + range).forEach(number -> {
                set.flip(number);
                if (!expected.add(number)) {
                    expected.remove(number);
                }
            });

            list.size = 0;
            LongStream.range(FIRST, FIRST + range).forEach(list::add);
            set.keepPresent(list);

            assertThat(LongStream.of(list.toArray()).boxed().toList()).isEqualTo(List.copyOf(expected));
        }
    }

    private static double probesPerNumber(long multiplier, int step) {
        LongList row = new LongList();
        for (long i = 0; i < CONTACTS; i++) {
            row.add(FIRST + i * step);
        }
        RowSet set = new RowSet(multiplier);
        set.setTo(row, 0);
        BitSet taken = new BitSet();
        long probes = 0;
        for (int i = 0; i < CONTACTS; i++) {
            int first = set.firstCell(row.values[i]);
            int free = taken.nextClearBit(first);
            taken.set(free);
            probes += free - first + 1;
        }
        return (double) probes / CONTACTS;
    }
}
