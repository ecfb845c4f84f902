package dev.tercet.node;

import dev.tercet.jvm.FileDisk;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A node's folder, which only its user may enter, locked against a second process for as long as this one lives. */
public final class DataFolder implements AutoCloseable {
    private static final String LOCK = "lock";
    private static final String FILES = "files";
    private static final String STORAGE = "storage";
    private static final String STANDING = "standing";
    private static final String UNFINISHED = "unfinished";

    private final Path root;
    private final FileChannel lock;

    public DataFolder(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        this.lock = FileChannel.open(root.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new TercetException(ErrorCode.CONFLICT, root + " is in use by another process");
        }
    }

    static boolean hasBeenOpened(Path root) {
        return Files.exists(root.resolve(LOCK));
    }

    /** Whether it has the files of some cluster. */
    public static boolean hasFiles(Path root) {
        return Files.isDirectory(root.resolve(FILES))
                && !new FileDisk(root.resolve(FILES)).paths().isEmpty();
    }

    static boolean hasJoined(Path root) {
        return Files.exists(root.resolve(STANDING).resolve(Roster.PATH));
    }

    /** ZooKeeper's and BookKeeper's. */
    Path storage() {
        return root.resolve(STORAGE);
    }

    /** For the graphs' and the tallies' files. */
    public Disk disk() {
        return new FileDisk(root.resolve(FILES));
    }

    /** For what a node must know before it uses the other files, such as its {@link Roster}. */
    Disk standing() {
        return new FileDisk(root.resolve(STANDING));
    }

    /** No node starts on an empty folder from now until {@link #endFilling}, even if this process is killed. */
    public void beginFilling() {
        if (disk().paths().isEmpty()) {
            standing().replace(UNFINISHED, new byte[0]);
        }
    }

    public void endFilling() {
        standing().delete(UNFINISHED);
    }

    void requireFilled() {
        if (standing().list("").contains(UNFINISHED)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "a restore into " + root + " has not finished. Empty the folder, and run it again");
        }
    }

    /** Leaves the folder as if it had never been in a cluster, and returns where its files have gone. */
    Path setAside() throws IOException {
        Path aside = Files.createTempDirectory(root, "disbanded-");
        for (String name : List.of(STORAGE, FILES, STANDING)) {
            Files.move(root.resolve(name), aside.resolve(name));
        }
        return aside;
    }

    Path scratch() {
        return root.resolve("scratch");
    }

    Path audit() {
        return root.resolve("audit");
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
