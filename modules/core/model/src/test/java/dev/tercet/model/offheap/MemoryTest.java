package dev.tercet.model.offheap;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryTest {
    /** It starts in the C allocator, becomes a mapping, grows within its last page, and then past a huge page. */
    @Test
    void aBlockThatGrowsKeepsItsWordsAndGainsZeros() {
        Memory memory = new Memory();
        long words = 10;
        long address = memory.allocate(words * Long.BYTES);
        for (long larger : new long[] {1_000, 70_000, 70_001, 300_000, 700_000}) {
            long[] expected = new long[(int) larger];
            LongStream.range(0, words).forEach(index -> expected[(int) index] = larger + index);
            MemorySegment.copy(expected, 0, segment(address, words), JAVA_LONG, 0, (int) words);

            address = memory.grow(address, words * Long.BYTES, larger * Long.BYTES);

            words = larger;
            assertThat(segment(address, words).mismatch(MemorySegment.ofArray(expected)))
                    .isEqualTo(-1);
            assertThat(memory.inUseBytes()).isGreaterThanOrEqualTo(words * Long.BYTES);
        }
        memory.free(address, words * Long.BYTES);
        assertThat(memory.inUseBytes()).isZero();
    }

    @SuppressWarnings("restricted")
    private static MemorySegment segment(long address, long words) {
        return MemorySegment.ofAddress(address).reinterpret(words * Long.BYTES);
    }
}
