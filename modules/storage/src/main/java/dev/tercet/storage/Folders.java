package dev.tercet.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** What the voter and the bookie do with files that they cannot open. */
final class Folders {
    /** With less than this free, a disk counts as full. */
    static final long ROOM_BYTES = 128 << 20;

    private Folders() {}

    /** A failure on a full disk is no sign of damage, and must not cost the files. */
    static void requireRoom(Path folder, Exception failure) throws IOException {
        if (freeBytes(folder) < ROOM_BYTES) {
            throw new IOException("the disk of " + folder + " is full", failure);
        }
    }

    static long freeBytes(Path folder) throws IOException {
        return Files.getFileStore(folder).getUsableSpace();
    }

    /** Keeps the latest damaged copy for an operator to look at. */
    static void setAside(Path folder) throws IOException {
        Path aside = folder.resolveSibling(folder.getFileName() + ".damaged");
        delete(aside);
        Files.move(folder, aside);
    }

    static void delete(Path folder) throws IOException {
        FileUtils.deleteDirectory(folder.toFile());
    }
}
