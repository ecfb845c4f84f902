package dev.tercet.cli;

import dev.tercet.client.ClusterFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.UUID;

/**
 * The highest watermark that this user's commands have been shown by a cluster. Default answers never go backward
 * anyway; it is the fallback to local answers that needs it. A file that cannot be used is therefore no error.
 */
record WatermarkFile(Path file) {
    /** A token belongs to one cluster, whichever of its nodes is asked. */
    static WatermarkFile of(ClusterFile cluster) {
        String key = Objects.requireNonNullElse(
                cluster.token(), cluster.nodes().getFirst().url());
        String cache = System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
        return new WatermarkFile(
                Path.of(cache, "tercet", UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + ".watermark"));
    }

    long read() {
        return raiseTo(0);
    }

    /** Returns the highest, this one included. */
    long raiseTo(long watermark) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            try (FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                channel.lock();
                ByteBuffer stored = ByteBuffer.allocate(Long.BYTES);
                long highest = Math.max(watermark, channel.read(stored, 0) == Long.BYTES ? stored.getLong(0) : 0);
                channel.write(stored.clear().putLong(0, highest), 0);
                return highest;
            }
        } catch (IOException e) {
            return watermark;
        }
    }
}
