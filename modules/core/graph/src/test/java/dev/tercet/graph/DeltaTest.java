package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeltaTest {
    private static final int WAVES = 40;
    private static final int KEYS_PER_WAVE = 2_000;

    /** Only a delta of some megabytes grows in place, and the simulation's are far smaller. */
    @Test
    void aLargeDeltaKeepsItsRowsWhileNewOnesComeAndOldOnesGrow() {
        try (Delta delta = new Delta()) {
            for (int wave = 1; wave <= WAVES; wave++) {
                Entries entries = new Entries();
                for (long key = 1; key <= (long) wave * KEYS_PER_WAVE; key++) {
                    entries.add(key, key + wave);
                }
                long[] edits = new long[entries.size()];
                Arrays.fill(edits, Value.gain(Value.NONE));
                delta.apply(entries, edits, 1);
            }
            assertThat(delta.bytes()).isGreaterThan(8 << 20);

            for (long key = 1; key <= (long) WAVES * KEYS_PER_WAVE; key++) {
                LongList row = new LongList();
                delta.overlay(delta.find(key), row, new LongList());
                long firstWave = Math.ceilDiv(key, KEYS_PER_WAVE);
                assertThat(row.toArray())
                        .isEqualTo(LongStream.rangeClosed(key + firstWave, key + WAVES)
                                .toArray());
            }
        }
    }
}
