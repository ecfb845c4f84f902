package dev.tercet.benchmarks;

import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.PageSink;
import dev.tercet.graph.ShardFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Shard files in a temporary folder, read one page after another and past the operating system's cache. */
final class DirectFiles implements PageReader, AutoCloseable {
    private final Path folder = Files.createTempDirectory("shard-files");
    private final List<FileChannel> channels = new ArrayList<>();

    DirectFiles() throws IOException {}

    ShardFile write(FileIdentity identity, Consumer<PageSink> content) throws IOException {
        int handle = channels.size();
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(path(handle)), 1 << 16)) {
            content.accept(page -> {
                try {
                    out.write(page);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        channels.add(FileChannel.open(path(handle), StandardOpenOption.READ, direct()));
        return ShardFile.open(this, handle, Files.size(path(handle)), identity.sharding(), identity.shard());
    }

    @Override
    public void read(List<Read> batch) {
        try {
            for (Read read : batch) {
                int bytes = channels.get(read.file()).read(read.into().asByteBuffer(), (long) read.page() * PAGE_BYTES);
                if (bytes != PAGE_BYTES) {
                    throw new IOException("a short read from " + path(read.file()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        for (int handle = 0; handle < channels.size(); handle++) {
            channels.get(handle).close();
            Files.delete(path(handle));
        }
        Files.delete(folder);
    }

    /** Naming this option in the source draws a compiler warning that cannot be suppressed. */
    private static OpenOption direct() throws IOException {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IOException("this JDK has no direct I/O", e);
        }
    }

    private Path path(int handle) {
        return folder.resolve(handle + ".shard");
    }
}
