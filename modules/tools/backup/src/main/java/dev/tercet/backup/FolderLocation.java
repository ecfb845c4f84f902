package dev.tercet.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Backups in a folder. The folders that it creates are closed to other users, since a backup says who called whom.
 *
 * @param disks measures the disk of a folder, which it does before every write
 */
record FolderLocation(Path root, Function<Path, DiskRoom> disks) implements Location {
    private static final FileAttribute<?> PRIVATE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    DiskRoom room() {
        return disks.apply(root);
    }

    @Override
    public boolean claim(String folder) {
        try {
            Files.createDirectory(Files.createDirectories(root, PRIVATE).resolve(folder), PRIVATE);
            return true;
        } catch (FileAlreadyExistsException taken) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void write(String name, byte[] bytes) {
        room().require(root, bytes.length);
        Path file = root.toAbsolutePath().resolve(name);
        Path folder = file.resolveSibling("");
        try {
            Files.createDirectories(folder, PRIVATE);
            Path draft = Files.write(folder.resolve(file.getFileName() + "." + UUID.randomUUID() + ".partial"), bytes);
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(folder);
            sync(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<byte[]> read(String name) {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException("cannot read " + describe(name) + ": " + e, e));
        }
    }

    @Override
    public List<String> folders() {
        return list(root);
    }

    @Override
    public List<String> files(String folder) {
        return Files.isDirectory(root.resolve(folder)) ? list(root.resolve(folder)) : List.of();
    }

    @Override
    public void delete(String folder, List<String> files) {
        try {
            for (String file : files) {
                Files.deleteIfExists(root.resolve(folder).resolve(file));
            }
            if (files(folder).isEmpty()) {
                Files.deleteIfExists(root.resolve(folder));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException("cannot delete " + describe(folder) + ": " + e, e));
        }
    }

    private static List<String> list(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String describe(String name) {
        return root.resolve(name).toString();
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
