package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaTest {
    private static final int WAVES = 40;
    private static final int KEYS_PER_WAVE = 2_000;

    /** Only a delta of some megabytes grows in place, and the simulation's are far smaller. */
    @Test
    void aLargeDeltaKeepsItsRowsWhileNewOnesComeAndOldOnesGrow() {
        try (Delta delta = new Delta(1)) {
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

    /** A sweep's keys fill only a stretch of the shard, so slots in their order would all collide. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1L << 25, Sharding.KEY_MASK / 50_000})
    void keysStayNearTheirFirstSlotsHoweverCloseTheyLie(long step) {
        try (Delta delta = new Delta(1)) {
            Entries entries = new Entries();
            LongStream.range(0, 50_000).forEach(i -> entries.add(i * step, 7));
            long[] edits = new long[entries.size()];
            Arrays.fill(edits, Value.gain(Value.NONE));
            delta.apply(entries, edits, 1);

            long detours = 0;
            for (long key : entries.keys.toArray()) {
                assertThat(delta.netChange(delta.find(key))).isOne();
                detours += delta.detour(delta.find(key), key);
            }
            assertThat(detours).isLessThan(10L * entries.size());
        }
    }

    /** One row is long enough to have a tail. With many dates, the cells are widened on the way. */
    @ParameterizedTest
    @ValueSource(ints = {3, 1_000_000})
    void editsOfFewDatesOrOfManyAddUp(int dates) {
        Random random = new Random(dates);
        long[][] truth = new long[40][3_000];
        long[] neighbours = LongStream.rangeClosed(1, 3_000).toArray();
        try (Delta delta = new Delta(1)) {
            for (int wave = 0; wave < 40; wave++) {
                Entries entries = new Entries();
                LongList edits = new LongList();
                for (int key = 0; key < truth.length; key++) {
                    for (int i = random.nextInt(50); i < 3_000; i += 1 + random.nextInt(key == 7 ? 60 : 400)) {
                        long value = Value.of(1 + random.nextInt(255), 1 + random.nextInt(dates));
                        long edit = !Value.isPresent(truth[key][i])
                                ? Value.gain(value)
                                : random.nextBoolean() ? Value.loss(truth[key][i]) : Value.age(value);
                        truth[key][i] = Value.then(truth[key][i], edit);
                        entries.add(key, neighbours[i]);
                        edits.add(edit);
                    }
                }
                delta.apply(entries, edits.values, 0);

                for (int key = 0; key < truth.length; key++) {
                    long[] expected = truth[key];
                    long[] states = new long[neighbours.length];
                    delta.edit(delta.find(key), neighbours, 0, neighbours.length, states);
                    Probe probe = new Probe();
                    probe.numbers.addAll(neighbours, 0, wave % 2 == 0 ? 100 : neighbours.length);
                    long[] present = LongStream.of(probe.numbers.toArray())
                            .filter(number -> Value.isPresent(expected[(int) number - 1]))
                            .toArray();
                    probe.clearMarks();
                    delta.search(delta.find(key), probe, 0, probe.numbers.size);
                    probe.finishSearches();
                    probe.keepMarked();
                    assertThat(Arrays.equals(states, expected)).isTrue();
                    assertThat(Arrays.equals(probe.numbers.toArray(), present)).isTrue();
                }
            }
        }
    }
}
