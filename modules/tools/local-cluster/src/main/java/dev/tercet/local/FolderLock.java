package dev.tercet.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Lets one thread of one process change a cluster at a time. */
final class FolderLock implements AutoCloseable {
    /** A file lock keeps other processes out, but not this one's other threads. */
    private static final Map<Path, Lock> IN_THIS_PROCESS = new ConcurrentHashMap<>();

    private final Lock threads;
    private final FileChannel file;

    FolderLock(Folder folder) throws IOException {
        threads = IN_THIS_PROCESS.computeIfAbsent(
                Files.createDirectories(folder.run()).toRealPath(), _ -> new ReentrantLock());
        file = FileChannel.open(folder.lock(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        threads.lock();
        try {
            file.lock();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            file.close();
        } finally {
            threads.unlock();
        }
    }
}
