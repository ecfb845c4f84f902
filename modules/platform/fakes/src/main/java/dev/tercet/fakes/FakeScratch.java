package dev.tercet.fakes;

import dev.tercet.platform.Disk;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A scratch file, which takes no room on the drive. */
final class FakeScratch implements Disk.Scratch {
    private final long[] words;
    private final Set<FakeScratch> open;

    FakeScratch(long bytes, Set<FakeScratch> open) {
        this.words = new long[Math.toIntExact(Math.ceilDiv(bytes, Long.BYTES))];
        this.open = open;
    }

    @Override
    public MemorySegment bytes() {
        return MemorySegment.ofArray(words);
    }

    void flipBit(RandomGenerator random) {
        words[random.nextInt(words.length)] ^= 1L << random.nextInt(Long.SIZE);
    }

    @Override
    public void close() {
        open.remove(this);
    }
}
