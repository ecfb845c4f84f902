package dev.tercet.bookkeeper;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.server.persistence.Util;

/** Harm to files, and ways to look at them. */
final class Disks {
    private Disks() {}

    static void flipBit(Path file, long offset) throws IOException {
        flipBit(file, offset, 0);
    }

    static void flipBit(Path file, long offset, int bit) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(offset);
            int flipped = bytes.read() ^ 1 << bit;
            bytes.seek(offset);
            bytes.write(flipped);
        }
    }

    static void truncate(Path file, long length) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.setLength(length);
        }
    }

    /** Puts a link to a folder in the file's place, so that the operating system fails every attempt to read it. */
    static void obstruct(Path file) throws IOException {
        Files.move(file, hidden(file));
        Files.createSymbolicLink(file, Files.createDirectories(file.resolveSibling("obstacle")));
    }

    /** In one step, since a server that tried again in between would find the file missing, which is damage. */
    static void clear(Path obstructed) throws IOException {
        Files.move(hidden(obstructed), obstructed, StandardCopyOption.ATOMIC_MOVE);
        Files.delete(obstructed.resolveSibling("obstacle"));
    }

    private static Path hidden(Path file) {
        return file.resolveSibling("hidden");
    }

    static void replace(Path folder, Path with) throws IOException {
        FileUtils.deleteDirectory(folder.toFile());
        FileUtils.copyDirectory(with.toFile(), folder.toFile());
    }

    /** One character for each byte. Empty if a running server has deleted the file. */
    static String text(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (java.nio.file.NoSuchFileException deleted) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Without the zeros that a log is padded with. */
    static int usedBytes(Path file) {
        String text = text(file);
        int used = text.length();
        while (used > 0 && text.charAt(used - 1) == 0) {
            used--;
        }
        return used;
    }

    static List<Path> filesIn(Path folder) {
        return FileUtils.listFiles(folder.toFile(), null, true).stream()
                .map(File::toPath)
                .sorted()
                .toList();
    }

    static Map<Path, Integer> fingerprint(Path folder) {
        Map<Path, Integer> hashes = new TreeMap<>();
        filesIn(folder)
                .forEach(file -> hashes.put(folder.relativize(file), text(file).hashCode()));
        return hashes;
    }

    /** @param kind "snapshot" or "log" */
    static Path newest(Path voter, String kind) {
        return filesIn(voter).stream()
                .max(Comparator.comparing(
                        file -> Util.getZxidFromName(file.getFileName().toString(), kind)))
                .filter(file -> file.getFileName().toString().startsWith(kind))
                .orElseThrow();
    }
}
