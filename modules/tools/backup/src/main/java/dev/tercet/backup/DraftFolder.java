package dev.tercet.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.Comparator;
import java.util.function.Function;
import java.util.stream.Stream;

/** A private folder that outlives a backup which fails, so that the next one with the same purpose goes on from there. */
final class DraftFolder implements AutoCloseable {
    /** The other workers of a backup have given up by then, and by default the cluster has dropped the changes. */
    private static final long ABANDONED_MILLIS = 3_600_000;

    private final Path path;
    private final Function<Path, DiskRoom> disks;
    private final FileChannel lock;
    private final boolean canBeFoundAgain;

    private DraftFolder(Path path, Function<Path, DiskRoom> disks, boolean canBeFoundAgain) throws IOException {
        this.path = path;
        this.disks = disks;
        this.canBeFoundAgain = canBeFoundAgain;
        lock = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** If the usual folder is in use, or is another user's, this is a new one. */
    static DraftFolder open(Path scratch, String purpose, Function<Path, DiskRoom> disks) {
        try {
            Path fresh = Files.createTempDirectory(scratch, "tercet-backup-");
            String name =
                    "tercet-backup-" + Manifest.sha256(purpose.getBytes(UTF_8)).substring(0, 16);
            discardAbandoned(scratch, name, Files.getOwner(fresh), disks);
            new FolderLocation(scratch, disks).claim(name);
            if (Files.getOwner(scratch.resolve(name), LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(fresh))) {
                DraftFolder usual = new DraftFolder(scratch.resolve(name), disks, true);
                if (usual.tryLock()) {
                    Files.delete(fresh);
                    return usual;
                }
                usual.close();
            }
            DraftFolder own = new DraftFolder(fresh, disks, false);
            own.lock.lock();
            return own;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Drafts that nobody has come back for only take room, so they go, whatever their place. */
    private static void discardAbandoned(
            Path scratch, String wanted, UserPrincipal user, Function<Path, DiskRoom> disks) throws IOException {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(scratch, "tercet-backup-*")) {
            for (Path folder : folders) {
                try {
                    if (!folder.endsWith(wanted) && isAbandonedBy(user, folder)) {
                        try (DraftFolder drafts = new DraftFolder(folder, disks, true)) {
                            if (drafts.tryLock()) {
                                drafts.discard("");
                            }
                        }
                    }
                } catch (NoSuchFileException | UncheckedIOException inUse) {
                    // Another backup is changing it, or has just deleted it.
                }
            }
        }
    }

    private static boolean isAbandonedBy(UserPrincipal user, Path folder) throws IOException {
        if (!String.valueOf(folder.getFileName()).matches("tercet-backup-[0-9a-f]{12,20}")
                || !Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).equals(user)
                || !Files.exists(folder.resolve("lock"))) {
            return false;
        }
        long cutOffMillis = System.currentTimeMillis() - ABANDONED_MILLIS;
        try (Stream<Path> all = Files.walk(folder, 1)) {
            return all.allMatch(entry -> entry.toFile().lastModified() < cutOffMillis);
        }
    }

    String name() {
        return String.valueOf(path.getFileName());
    }

    FolderLocation files() {
        return new FolderLocation(path, disks);
    }

    long bytesIn(String folder) {
        return files().files(folder).stream()
                .mapToLong(file -> path.resolve(folder, file).toFile().length())
                .sum();
    }

    /** @param folder one within this one, or empty for everything */
    void discard(String folder) {
        if (Files.exists(path.resolve(folder))) {
            try (Stream<Path> all = Files.walk(path.resolve(folder))) {
                for (Path file : all.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void close() {
        if (!canBeFoundAgain) {
            discard("");
        }
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }
}
