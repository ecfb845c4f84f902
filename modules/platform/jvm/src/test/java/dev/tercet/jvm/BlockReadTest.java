package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tercet.platform.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class BlockReadTest {
    private static final int BLOCK = Disk.BLOCK_BYTES;
    private static final int BLOCKS = 50;

    /** Falls back on the usual place where there is no such folder. */
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            Path shared = Path.of("/dev/shm");
            return Files.isWritable(shared)
                    ? Files.createTempDirectory(shared, "blocks")
                    : Files.createTempDirectory("blocks");
        }
    }

    @Test
    void aFileSystemWithoutADeviceGivesTheSame(@TempDir(factory = InMemory.class) Path folder) {
        aBatchReadsWhatWasAppendedAndLeavesOutWhatItCannotRead(folder);
    }

    @Test
    void aBatchReadsWhatWasAppendedAndLeavesOutWhatItCannotRead(@TempDir Path folder) {
        assumeTrue(Rings.ARE_ALLOWED, "this system does not allow io_uring");
        Disk disk = new FileDisk(folder);
        Random random = new Random(1);
        byte[] content = new byte[BLOCKS * BLOCK];
        random.nextBytes(content);
        try (Disk.File file = disk.open("graph/shards/1.new");
                Disk.File plain = disk.open("graph/log");
                Arena arena = Arena.ofConfined()) {
            int direct = Linux.openDirect(folder.resolve("graph/log"));
            assumeTrue(direct >= 0, "this file system has no direct reads");
            Linux.close(direct);
            file.append(content, 0, content.length);
            plain.append(content, 0, content.length);
            disk.rename("graph/shards/1.new", "graph/shards/1");
            // More than a ring holds, and often enough for its queues to wrap round.
            List<Disk.Block> blocks = new ArrayList<>();
            for (int i = 0, last = 0; i < 12 * Ring.DEPTH + 7; i++) {
                // Runs that ascend by small steps are read as spans, and some of those reach past the end.
                last = (last + 1 + random.nextInt(i % 7 == 0 ? BLOCKS : 3)) % (BLOCKS + 2);
                long offset = (long) BLOCK * last;
                blocks.add(new Disk.Block(i % 10 == 0 ? plain : file, offset, arena.allocate(BLOCK, BLOCK)));
            }
            BitSet done = disk.tryRead(blocks);
            for (int i = 0; i < blocks.size(); i++) {
                Disk.Block block = blocks.get(i);
                assertThat(done.get(i)).isEqualTo(i % 10 != 0 && block.offset() < content.length);
                if (done.get(i)) {
                    MemorySegment expected = MemorySegment.ofArray(content).asSlice(block.offset(), BLOCK);
                    assertThat(block.into().toArray(ValueLayout.JAVA_BYTE))
                            .isEqualTo(expected.toArray(ValueLayout.JAVA_BYTE));
                }
            }
        }
    }
}
