package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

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
