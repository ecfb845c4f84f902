package dev.tercet.jvm;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.DiskError;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Real files under one folder. Every I/O error becomes a {@link DiskError}, unless a write failed for lack of room.
 *
 * <p>It avoids FileChannel, because interrupting one thread would close the channel for all of them.
 */
public final class FileDisk implements Disk {
    private interface Io<T> {
        T run() throws IOException;
    }

    private interface Change {
        void run() throws IOException;
    }

    /** RandomAccessFile copies through a native buffer as large as the call. */
    private static final int CHUNK_BYTES = 1 << 20;

    /** The message of ENOSPC depends on the locale, so a failed write with less than this left also counts as full. */
    private static final long NEARLY_FULL_BYTES = 1 << 20;

    private final Path root;
    private final boolean hasDevice;

    /** So that each can be told its new name, by which it is dropped from the cache. */
    private final Set<OpenFile> openFiles = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /** Keeps renames out of {@link #paths}, which could otherwise miss a file under both of its names. */
    private final Object naming = new Object();

    /** Linux reports a lost write to one sync only. So after one has failed, no other may count as a success. */
    private volatile boolean aSyncHasFailed;

    public FileDisk(Path folder) {
        root = folder.toAbsolutePath().normalize();
        change(root, () -> {
            Files.createDirectories(root);
            sync(parent(root));
        });
        hasDevice = !isInMemory(root);
    }

    /** It decides only how blocks are best read, so a file system that cannot be named counts as a device. */
    private static boolean isInMemory(Path folder) {
        try {
            return Files.getFileStore(folder).type().equals("tmpfs");
        } catch (IOException unknown) {
            return false;
        }
    }

    @Override
    public File open(String name) {
        Path path = resolve(name);
        return attempt(path, () -> {
            try {
                createFolder(parent(path));
                OpenFile file = new OpenFile(path, Disk.holdsBlocks(name) && Rings.ARE_ALLOWED);
                openFiles.add(file);
                return file;
            } catch (IOException e) {
                throw Files.notExists(path) ? failedWrite(path, e) : failed(path, e);
            }
        });
    }

    @Override
    public List<String> list(String folder) {
        Path path = resolve(folder);
        return attempt(path, () -> {
            try (Stream<Path> entries = Files.list(path)) {
                return entries.map(entry -> entry.getFileName().toString())
                        .sorted()
                        .toList();
            } catch (NoSuchFileException | NotDirectoryException absent) {
                requireRoot();
                return List.of();
            }
        });
    }

    @Override
    public List<String> paths() {
        Listing listing = new Listing();
        synchronized (naming) {
            change(
                    root,
                    () -> Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, listing));
        }
        requireRoot();
        return listing.paths.stream().sorted().toList();
    }

    /** Both folders are opened before the move, so that running out of descriptors cannot leave it half done. */
    @Override
    public void rename(String from, String to) {
        Path source = resolve(from);
        Path target = resolve(to);
        change(source, () -> {
            requireRoot();
            if (Files.notExists(source)) {
                throw new TercetException(ErrorCode.CORRUPT, "there is no file " + source);
            }
            sync(source);
            write(target, () -> createFolder(parent(target)));
            syncFoldersOf(parent(target));
            try (Syncer oldFolder = new Syncer(parent(source));
                    Syncer newFolder = new Syncer(parent(target))) {
                write(target, () -> move(source, target));
                openFiles.forEach(file -> file.renamed(source, target));
                newFolder.sync();
                if (!parent(source).equals(parent(target))) {
                    oldFolder.sync();
                }
            }
        });
    }

    private void move(Path source, Path target) throws IOException {
        synchronized (naming) {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Override
    public void delete(String name) {
        Path path = resolve(name);
        change(path, () -> {
            try (Syncer folder = new Syncer(parent(path))) {
                if (deleteTree(name)) {
                    folder.sync();
                }
            } catch (NoSuchFileException absent) {
                requireRoot();
            }
        });
    }

    private boolean deleteTree(String name) throws IOException {
        for (String entry : list(name)) {
            deleteTree(name + "/" + entry);
        }
        return Files.deleteIfExists(resolve(name));
    }

    @Override
    public Optional<Scratch> scratch(long bytes, long spareBytes) {
        return bytes > root.toFile().getUsableSpace() - spareBytes ? Optional.empty() : ScratchFile.create(root, bytes);
    }

    /** The JDK reports a failure as zero bytes, which must not pass for a full disk. */
    @Override
    public long freeBytes() {
        long free = root.toFile().getUsableSpace();
        if (free == 0 && root.toFile().getTotalSpace() == 0) {
            throw DiskError.failed(root + ": the file system does not report its size");
        }
        return free;
    }

    @Override
    public BitSet tryRead(List<Block> blocks) {
        return Rings.read(blocks, file -> file instanceof OpenFile open ? open.direct : Rings.NO_DESCRIPTOR, hasDevice);
    }

    private Path resolve(String name) {
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new IllegalArgumentException(name + " is outside the data folder");
        }
        return path;
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent(), "the data folder cannot be the root of the file system");
    }

    /** A data folder that has vanished, for instance because it was unmounted, must not look like an empty one. */
    private void requireRoot() {
        if (!Files.isDirectory(root)) {
            throw DiskError.failed(root + " is gone");
        }
    }

    private void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            requireRoot();
            Files.createDirectories(folder);
        }
    }

    /** A name is durable only once every folder on the way to it has been synced. */
    private void syncFoldersOf(Path path) throws IOException {
        for (Path folder = path.getParent(); folder != null && folder.startsWith(root); folder = folder.getParent()) {
            try {
                sync(folder);
            } catch (NoSuchFileException deleted) {
                // The file was deleted while it was open, so it has no name to keep.
                requireRoot();
            }
        }
    }

    private void sync(Path path) throws IOException {
        try (Syncer syncer = new Syncer(path)) {
            syncer.sync();
        }
    }

    private void fsync(Path path, Change call) {
        try {
            call.run();
        } catch (IOException e) {
            aSyncHasFailed = true;
            PageCache.drop(path);
            throw DiskError.syncFailed("cannot sync " + path + ": " + e);
        }
        if (aSyncHasFailed) {
            PageCache.drop(path);
            throw DiskError.syncFailed("cannot sync " + path + " after an earlier sync has failed");
        }
    }

    private void write(Path path, Change write) {
        try {
            write.run();
        } catch (IOException e) {
            throw failedWrite(path, e);
        }
    }

    private RuntimeException failedWrite(Path path, IOException e) {
        String message = e.toString();
        boolean full = message.contains("No space left")
                || message.contains("quota exceeded")
                || freeBytes() < NEARLY_FULL_BYTES;
        return full ? new TercetException(ErrorCode.DISK_FULL, path + ": " + e) : failed(path, e);
    }

    private static DiskError failed(Path path, Exception e) {
        return DiskError.failed(path + ": " + e);
    }

    private static void change(Path path, Change change) {
        attempt(path, () -> {
            change.run();
            return true;
        });
    }

    private static <T> T attempt(Path path, Io<T> io) {
        try {
            return io.run();
        } catch (EOFException e) {
            throw new TercetException(ErrorCode.CORRUPT, path + " is cut short");
        } catch (IOException | UncheckedIOException e) {
            throw failed(path, e);
        }
    }

    /** A file or folder that is deleted during the walk is left out, and is no error. */
    private final class Listing extends SimpleFileVisitor<Path> {
        final List<String> paths = new ArrayList<>();

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (attributes.isRegularFile()) {
                paths.add(root.relativize(file).toString());
            }
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
            }
            throw e;
        }
    }

    /** Separates opening a file or folder, which may be retried, from syncing it, which may not. */
    private final class Syncer implements AutoCloseable {
        private final Path path;
        private final AsynchronousFileChannel channel;

        Syncer(Path path) throws IOException {
            this.path = path;
            this.channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ);
        }

        void sync() {
            fsync(path, () -> channel.force(true));
        }

        @Override
        public void close() {
            fsync(path, channel::close);
        }
    }

    private final class OpenFile implements File {
        private volatile Path path;
        private final RandomAccessFile file;
        private final Object syncing = new Object();
        private volatile boolean nameIsDurable;
        private volatile boolean closed;
        /** Opened at once, because the file may be renamed or deleted before its first use. */
        private volatile int direct;

        OpenFile(Path path, boolean readsDirectly) throws IOException {
            this.path = path;
            this.file = new RandomAccessFile(path.toFile(), "rw");
            this.direct = readsDirectly ? Linux.openDirect(path) : Rings.NO_DESCRIPTOR;
        }

        void renamed(Path from, Path to) {
            if (path.equals(from)) {
                path = to;
            }
        }

        @Override
        public long size() {
            requireOpen();
            return attempt(path, file::length);
        }

        @Override
        public synchronized void append(byte[] bytes, int offset, int length) {
            requireOpen();
            write(path, () -> {
                file.seek(file.length());
                for (int done = 0; done < length; done += CHUNK_BYTES) {
                    file.write(bytes, offset + done, Math.min(CHUNK_BYTES, length - done));
                }
            });
        }

        @Override
        public synchronized byte[] read(long offset, int length) {
            requireOpen();
            return attempt(path, () -> {
                if (offset < 0 || length < 0 || offset > file.length() - length) {
                    throw new EOFException();
                }
                byte[] bytes = new byte[length];
                file.seek(offset);
                for (int done = 0; done < length; done += CHUNK_BYTES) {
                    file.readFully(bytes, done, Math.min(CHUNK_BYTES, length - done));
                }
                return bytes;
            });
        }

        @Override
        public synchronized void truncate(long size) {
            requireOpen();
            change(path, () -> file.setLength(Math.min(size, file.length())));
        }

        /** Has a lock of its own, so that readers do not wait for the device. */
        @Override
        public void sync() {
            requireOpen();
            synchronized (syncing) {
                fsync(path, () -> {
                    file.getFD().sync();
                });
            }
            if (!nameIsDurable) {
                change(path, () -> syncFoldersOf(path));
                nameIsDurable = true;
            }
        }

        @Override
        public void dropCache() {
            PageCache.dropIfPossible(path);
        }

        @Override
        public synchronized void close() {
            closed = true;
            openFiles.remove(this);
            int descriptor = direct;
            direct = Rings.NO_DESCRIPTOR;
            if (descriptor != Rings.NO_DESCRIPTOR) {
                Linux.close(descriptor);
            }
            change(path, file::close);
        }

        private void requireOpen() {
            if (closed) {
                throw new IllegalStateException(path + " is closed");
            }
        }
    }
}
