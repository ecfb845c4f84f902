package dev.tercet.bookkeeper;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** File handling that the voter and the bookie share. */
final class Folders {
    /** With less than this free, a disk counts as full. */
    static final long ROOM_BYTES = 128 << 20;

    private Folders() {}

    /** Fails unless all the files in the folder can be read to their ends. RocksDB's lock is left alone. */
    static void requireReadable(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path file : paths.filter(path -> !path.endsWith("LOCK")).toList()) {
                try (InputStream in = Files.newInputStream(file)) {
                    in.transferTo(OutputStream.nullOutputStream());
                }
            }
        }
    }

    /** A file store tells a failure from a full disk, but finding it reads the machine's whole table of mounts. */
    static long freeBytes(Path folder) throws IOException {
        long free = folder.toFile().getUsableSpace();
        return free > 0 ? free : Files.getFileStore(folder).getUsableSpace();
    }

    /** Empty if there is no such folder. Unlike {@code File.list}, it does not hide an I/O error. */
    static List<String> names(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.map(child -> child.getFileName().toString()).toList();
        } catch (NoSuchFileException missing) {
            return List.of();
        }
    }

    /** After a crash the file has its old contents or its new ones. */
    static void replace(Path file, byte[] bytes) throws IOException {
        publish(Files.write(file.resolveSibling(file.getFileName() + ".new"), bytes), file);
    }

    /** Makes a finished file durable under its final name. */
    static void publish(Path finished, Path file) throws IOException {
        sync(finished);
        Files.move(finished, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.resolveSibling("."));
    }

    static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    static void delete(Path folder) throws IOException {
        FileUtils.deleteDirectory(folder.toFile());
    }
}
