package dev.tercet.experiments.neighbour;

import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.PageSink;
import dev.tercet.graph.ShardFile;
import dev.tercet.jvm.FileDisk;
import dev.tercet.platform.Disk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shard files in a temporary folder, read as a node reads them. With {@code -Dblocking=true} they are read as they would
 * be without io_uring.
 */
final class DirectFiles implements PageReader, AutoCloseable {
    // Turn this on only to see what io_uring saves. It is off because it gains nothing: a carrier's record took 70 µs
    // of CPU with blocking reads, and 12.2 without (journal/shard-files.md).
    private static final boolean BLOCKING = Boolean.getBoolean("blocking");

    private final Path folder = Files.createTempDirectory("shard-files");
    private final Disk disk = new FileDisk(folder);
    private final List<Disk.File> files = new ArrayList<>();

    DirectFiles() throws IOException {}

    ShardFile write(FileIdentity identity, Consumer<PageSink> content) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        content.accept(bytes::writeBytes);
        Disk.File file = disk.open("graph/shards/" + files.size());
        files.add(file);
        file.append(bytes.toByteArray(), 0, bytes.size());
        file.sync();
        return ShardFile.open(this, files.size() - 1, bytes.size(), identity.sharding(), identity.shard());
    }

    /** Blocking reads go through the operating system's cache, which would soon hold all of so small a graph. */
    void dropCache() {
        if (BLOCKING) {
            files.forEach(Disk.File::dropCache);
        }
    }

    @Override
    public void read(List<Read> batch) {
        List<Disk.Block> blocks = batch.stream()
                .map(read -> new Disk.Block(files.get(read.file()), (long) read.page() * PAGE_BYTES, read.into()))
                .toList();
        BitSet done = BLOCKING ? new BitSet() : disk.tryRead(blocks);
        for (int i = done.nextClearBit(0); i < blocks.size(); i = done.nextClearBit(i + 1)) {
            Disk.Block block = blocks.get(i);
            block.into().copyFrom(MemorySegment.ofArray(block.file().read(block.offset(), PAGE_BYTES)));
        }
    }

    @Override
    public void close() throws IOException {
        files.forEach(Disk.File::close);
        disk.delete("graph");
        Files.delete(folder);
    }
}
