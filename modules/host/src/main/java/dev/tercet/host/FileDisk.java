package dev.tercet.host;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Files under one folder. It avoids FileChannel, which one interrupted reader would close for everybody. */
public final class FileDisk implements Disk {
    private interface Io<T> {
        T run() throws IOException;
    }

    private interface Change {
        void run() throws IOException;
    }

    /** RandomAccessFile copies through a native buffer as large as the call. */
    private static final int CHUNK_BYTES = 1 << 20;

    /** The message of ENOSPC depends on the locale, so a failure with less than this left counts as a full disk too. */
    private static final long NEARLY_FULL_BYTES = 1 << 20;

    private final Path root;

    public FileDisk(Path folder) {
        root = folder.toAbsolutePath().normalize();
        change(root, () -> Files.createDirectories(root));
    }

    @Override
    public File open(String name) {
        Path path = resolve(name);
        return attempt(path, () -> {
            Files.createDirectories(path.getParent());
            return new OpenFile(path);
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
            } catch (NoSuchFileException absent) {
                return List.of();
            }
        });
    }

    @Override
    public void rename(String from, String to) {
        Path source = resolve(from);
        Path target = resolve(to);
        change(source, () -> {
            force(source);
            Files.createDirectories(target.getParent());
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            forceFoldersOf(target);
        });
    }

    @Override
    public void delete(String name) {
        Path path = resolve(name);
        if (Files.isDirectory(path)) {
            list(name).forEach(entry -> delete(name + "/" + entry));
        }
        change(path, () -> Files.deleteIfExists(path));
    }

    @Override
    public long freeBytes() {
        return root.toFile().getUsableSpace();
    }

    private Path resolve(String name) {
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new IllegalArgumentException(name + " is outside the data folder");
        }
        return path;
    }

    /** A name is durable only once every folder on the way to it is. */
    private void forceFoldersOf(Path path) throws IOException {
        for (Path folder = path.getParent(); folder != null && folder.startsWith(root); folder = folder.getParent()) {
            try {
                force(folder);
            } catch (NoSuchFileException deleted) {
                // The file was deleted while open, so it has no name to keep.
            }
        }
    }

    private static void force(Path path) throws IOException {
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private void change(Path path, Change change) {
        attempt(path, () -> {
            change.run();
            return null;
        });
    }

    private <T> T attempt(Path path, Io<T> io) {
        try {
            return io.run();
        } catch (EOFException e) {
            throw new TercetException(ErrorCode.CORRUPT, path + " is cut short");
        } catch (IOException | UncheckedIOException e) {
            boolean full =
                    e.toString().contains("No space left") || Files.exists(root) && freeBytes() < NEARLY_FULL_BYTES;
            throw new TercetException(full ? ErrorCode.DISK_FULL : ErrorCode.CORRUPT, path + ": " + e);
        }
    }

    private final class OpenFile implements File {
        private final Path path;
        private final RandomAccessFile file;
        private volatile boolean nameIsDurable;

        OpenFile(Path path) throws IOException {
            this.path = path;
            this.file = new RandomAccessFile(path.toFile(), "rw");
        }

        @Override
        public long size() {
            return attempt(path, file::length);
        }

        @Override
        public synchronized void append(byte[] bytes, int offset, int length) {
            change(path, () -> {
                file.seek(file.length());
                for (int done = 0; done < length; done += CHUNK_BYTES) {
                    file.write(bytes, offset + done, Math.min(CHUNK_BYTES, length - done));
                }
            });
        }

        @Override
        public synchronized byte[] read(long offset, int length) {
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
            change(path, () -> file.setLength(Math.min(size, file.length())));
        }

        /** Holds no lock, so that readers do not wait for the device. */
        @Override
        public void sync() {
            change(path, () -> {
                file.getFD().sync();
                if (!nameIsDurable) {
                    forceFoldersOf(path);
                    nameIsDurable = true;
                }
            });
        }

        @Override
        public synchronized void close() {
            change(path, file::close);
        }
    }
}
