package dev.tercet.tally;

import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a node's memory that its tallies may keep for themselves. What they need beyond it <i>spills</i> to scratch
 * files, which the operating system pages in and out, so a tally that outgrows the memory only gets slower. Thread-safe.
 */
final class MemoryShare {
    private final Disk disk;
    private final Counters counters;
    private final long limitBytes;
    private final long spillsFromBytes;
    private final long spareDiskBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryShare(Platform platform) {
        this.disk = platform.disk();
        this.counters = platform.counters();
        this.limitBytes = platform.memoryBytes() / platform.tuning().tally().memoryDivisor;
        this.spillsFromBytes = platform.tuning().tally().spillsFromBytes;
        this.spareDiskBytes = platform.tuning().store().spareDiskBytes;
    }

    boolean hasRoom(long bytes) {
        return usedBytes.get() + bytes <= limitBytes;
    }

    /** @param bytes negative when they are given back */
    void use(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    /**
     * Nothing if the piece should be kept in memory, or if the disk has no room either. Ingest is refused then, so the
     * tally will not grow much further.
     */
    Optional<Disk.Scratch> spill(long bytes) {
        Optional<Disk.Scratch> scratch =
                bytes < spillsFromBytes || hasRoom(bytes) ? Optional.empty() : disk.scratch(bytes, spareDiskBytes);
        scratch.ifPresent(_ -> counters.increment(Counter.TALLY_SPILLS));
        return scratch;
    }
}
