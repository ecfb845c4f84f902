package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tercet.platform.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DropCacheTest {
    private static final int BYTES = 1 << 20;

    @Test
    void aFileThatWasRenamedWhileOpenLeavesTheCache(@TempDir Path folder) throws IOException {
        Disk disk = new FileDisk(folder);
        try (Disk.File file = disk.open("shards/1.new")) {
            file.append(new byte[BYTES], 0, BYTES);
            file.sync();
            file.dropCache();
            assumeFalse(isCached(folder.resolve("shards/1.new")), "this file system keeps its files in memory");

            disk.rename("shards/1.new", "shards/1");
            file.read(0, BYTES);
            file.dropCache();
            assertThat(isCached(folder.resolve("shards/1"))).isFalse();
        }
    }

    private static boolean isCached(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, BYTES, arena).isLoaded();
        }
    }
}
