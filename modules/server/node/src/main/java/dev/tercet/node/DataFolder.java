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

/** A node's folder, which only its user may enter, locked against a second process for as long as this one lives. */
public final class DataFolder implements AutoCloseable {
    private final Path root;
    private final FileChannel lock;

    public DataFolder(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        this.lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new TercetException(ErrorCode.CONFLICT, root + " is in use by another process");
        }
    }

    /** ZooKeeper's and BookKeeper's. */
    Path storage() {
        return root.resolve("storage");
    }

    /** For the graphs' and the tallies' files. */
    public Disk disk() {
        return new FileDisk(root.resolve("files"));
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
