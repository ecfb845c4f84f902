package dev.tercet.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/**
 * The highest watermark that this user's commands have been shown by a cluster. Only the fallback to local answers needs
 * it, since default answers never go backward anyway. So a file that cannot be used is not an error.
 */
record WatermarkFile(Path file) {
    /** @param key names the cluster. A token does that best, because it is the same whichever node is asked. */
    static WatermarkFile of(String key) {
        String cache = System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
        String name = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + ".watermark";
        return new WatermarkFile(Path.of(cache, "tercet", name));
    }

    long read() {
        return raiseTo(0);
    }

    /** Stores the watermark if it is higher than the stored one, and returns the higher of the two. */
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
