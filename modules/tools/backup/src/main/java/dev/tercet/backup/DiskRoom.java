package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How much a backup may write to a disk. A node may keep its data there, and one full disk stops ingest at every site, so a
 * backup always leaves a reserve.
 *
 * @param device is the same for all folders on one disk
 * @param totalBytes 0 if the file system does not say, and then anything fits
 */
record DiskRoom(Object device, long freeBytes, long totalBytes) {
    /** Twice what a node's own moves leave free, and four times the amount at which it refuses batches. */
    private static final long RESERVE_BYTES = 2L << 30;

    private static final long MB = 1_000_000;

    /** The folder need not exist yet. */
    static DiskRoom of(Path folder) {
        Path absolute = folder.toAbsolutePath();
        if (!Files.exists(absolute)) {
            return of(absolute.resolveSibling(""));
        }
        try {
            return new DiskRoom(
                    Files.getAttribute(absolute, "unix:dev"),
                    absolute.toFile().getUsableSpace(),
                    absolute.toFile().getTotalSpace());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean fits(long bytes) {
        return totalBytes == 0 || bytes <= freeBytes - reserveBytes();
    }

    /** Fails with DISK_FULL. */
    void require(Path folder, long bytes) {
        if (!fits(bytes)) {
            throw new TercetException(
                    ErrorCode.DISK_FULL,
                    "the disk of " + folder + " has no room for about " + Math.ceilDiv(bytes, MB) + " MB more. It has "
                            + freeBytes / MB + " MB free, and " + reserveBytes() / MB
                            + " MB must stay free in case a node uses it. Free some space, or name a folder on another"
                            + " disk (--scratch chooses the one for a backup's drafts)");
        }
    }

    private long reserveBytes() {
        return Math.min(RESERVE_BYTES, totalBytes / 2);
    }
}
