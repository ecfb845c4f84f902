package dev.tercet.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** What the voter and the bookie do with files that they cannot open. */
final class Folders {
    private static final long ROOM_TO_OPEN_BYTES = 128 << 20;

    private Folders() {}

    /** A failure on a full disk is no sign of damage, and must not cost the files. */
    static void requireRoom(Path folder, Exception failure) throws IOException {
        if (Files.getFileStore(folder).getUsableSpace() < ROOM_TO_OPEN_BYTES) {
            throw new IOException("the disk of " + folder + " is full", failure);
        }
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
