package dev.tercet.e2e;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Harm to the data folders of nodes that are not running. */
final class Disks {
    private static final int DAMAGE_EVERY_BYTES = 50_000;

    private Disks() {}

    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            for (Path path : contents(folder).reversed()) {
                Files.delete(path);
            }
        }
    }

    static void copy(Path from, Path to) throws IOException {
        delete(to);
        for (Path path : contents(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
        }
    }

    /** Flips bytes all through every file, without changing any length. */
    static void corrupt(Path folder, long seed) throws IOException {
        Random random = new Random(seed);
        for (Path path :
                contents(folder).stream().filter(Files::isRegularFile).sorted().toList()) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                for (long start = 0; start < file.length(); start += DAMAGE_EVERY_BYTES) {
                    long at = random.nextLong(start, Math.min(file.length(), start + DAMAGE_EVERY_BYTES));
                    file.seek(at);
                    int flipped = ~file.read();
                    file.seek(at);
                    file.write(flipped);
                }
            }
        }
    }

    /** Safe while files come and go. */
    static long bytesIn(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(Disks::bytesIn).sum();
    }

    private static List<Path> contents(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
