package dev.tercet.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A bookie's files are in the highest of some numbered folders. Damaged files are left behind for a new number rather
 * than moved, because after a failed opening RocksDB may hold on to their path until the process ends.
 */
record BookieFolders(Path root) {
    Path current() throws IOException {
        return Files.createDirectories(root.resolve(String.valueOf(highest())));
    }

    /** Keeps the latest damaged folder for an operator to look at. */
    void startAfresh() throws IOException {
        int damaged = highest();
        Folders.delete(root.resolve(String.valueOf(damaged - 1)));
        Files.createDirectory(root.resolve(String.valueOf(damaged + 1)));
    }

    private int highest() throws IOException {
        try (Stream<Path> folders = Files.list(Files.createDirectories(root))) {
            return folders.map(folder -> folder.getFileName().toString())
                    .filter(name -> name.matches("\\d{1,9}"))
                    .mapToInt(Integer::parseInt)
                    .max()
                    .orElse(1);
        }
    }
}
