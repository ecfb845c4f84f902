package dev.tercet.model.offheap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.TercetException;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CellsTest {
    private static final int WORDS = 2 * Cells.LINE_BYTES / Long.BYTES;

    private final long[] file = new long[WORDS];
    private final Cells cells = Cells.inFile(MemorySegment.ofArray(file), MemorySegment.ofArray(new int[2]), () -> {});
    private final Random random = new Random(1);

    @Test
    void cellsOffTheHeapHoldTheSameAsThoseOnItAndHaveTheSameBounds() {
        try (NativePool pool = new NativePool()) {
            Cells direct = Cells.inMemory(pool.allocate(WORDS * Long.BYTES));
            Cells plain = Cells.inMemory(MemorySegment.ofArray(new long[WORDS]));
            for (Cells either : new Cells[] {direct, plain}) {
                either.setLong(WORDS - 1, -2);
                either.addLong(WORDS - 1, -3);
                either.setInt(2 * WORDS - 1, 7);
                either.setChar(4 * WORDS - 1, (char) 9);

                assertThat(either.getLong(WORDS - 1)).isEqualTo(0x0009_0007_ffff_fffbL);
                assertThat(either.getInt(2 * WORDS - 2)).isEqualTo(-5);
                assertThat(either.getChar(4 * WORDS - 2)).isEqualTo((char) 7);
                assertThatThrownBy(() -> either.getLong(WORDS)).isInstanceOf(IndexOutOfBoundsException.class);
                assertThatThrownBy(() -> either.setInt(2 * WORDS, 1)).isInstanceOf(IndexOutOfBoundsException.class);
                assertThatThrownBy(() -> either.setChar(4 * WORDS, 'a')).isInstanceOf(IndexOutOfBoundsException.class);
                assertThatThrownBy(() -> either.setLong(-1, 1)).isInstanceOf(RuntimeException.class);
            }
        }
    }

    @Test
    void anArrayOfIntsServesAsCellsOfInts() {
        Cells ints = Cells.inMemory(MemorySegment.ofArray(new int[] {1, 2, 3}));
        ints.setInt(2, ints.getInt(1));

        assertThat(ints.getInt(2)).isEqualTo(2);
    }

    @Test
    void aFileHoldsWhatMemoryWould() {
        Cells plain = Cells.inMemory(MemorySegment.ofArray(new long[WORDS]));
        for (int step = 0; step < 1_000; step++) {
            int index = random.nextInt(WORDS);
            long value = random.nextLong();
            for (Cells either : new Cells[] {plain, cells}) {
                switch (step % 3) {
                    case 0 -> either.setLong(index, value);
                    case 1 -> either.setInt(index, (int) value);
                    default -> either.setChar(index, (char) value);
                }
            }
            int other = random.nextInt(WORDS);
            assertThat(cells.getLong(other)).isEqualTo(plain.getLong(other));
            assertThat(cells.getInt(other)).isEqualTo(plain.getInt(other));
            assertThat(cells.getChar(other)).isEqualTo(plain.getChar(other));
        }
    }

    @Test
    void everyFlippedBitIsFound() {
        for (int word = 0; word < WORDS; word++) {
            for (int bit = 0; bit < Long.SIZE; bit++) {
                cells.setLong(word, bit % 2 == 0 ? random.nextLong() : 0);
                file[word] ^= 1L << bit;
                assertDamaged(word);
                file[word] ^= 1L << bit;
            }
        }
    }

    @Test
    void aLostWriteIsFound() {
        cells.setLong(3, 7);
        cells.setLong(3, 8);
        file[3] = 7;
        assertDamaged(3);
    }

    @Test
    void aWriteDoesNotHideDamage() {
        file[0] = 4;
        cells.setInt(1, 9);
        assertDamaged(0);
        cells.addLong(0, 1);
        assertDamaged(0);
    }

    @Test
    void aCopyDoesNotHideDamage() {
        file[WORDS - 1] = 4;
        Cells larger = Cells.inMemory(MemorySegment.ofArray(new long[2 * WORDS]));
        assertThatThrownBy(() -> larger.copyFrom(cells)).isInstanceOf(TercetException.class);
    }

    @Test
    void aWriteUnderWayIsNotTakenForDamage() {
        cells.setLong(0, 5);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int value = 0; value < 2_000_000; value++) {
                cells.setLong(1, value);
            }
        });
        while (!writer.isDone()) {
            assertThat(cells.getLong(0)).isEqualTo(5);
        }
    }

    private void assertDamaged(int word) {
        assertThatThrownBy(() -> cells.getLong(word)).isInstanceOf(TercetException.class);
    }
}
