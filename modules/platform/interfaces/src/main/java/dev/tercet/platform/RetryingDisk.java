package dev.tercet.platform;

import dev.tercet.model.TercetException;
import dev.tercet.platform.tuning.DiskTuning;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one place that handles I/O errors. A call through this disk succeeds, or the node halts, so protocol code never
 * sees a {@link DiskError} and cannot mistake one for damage.
 *
 * <ul>
 *   <li>A failed call is repeated with backoff. If it still fails after 30 s, the node halts.
 *   <li>A failed sync halts the node at once. After the restart, recovery finds out what reached the disk.
 *   <li>A sector that stays unreadable while the rest of the disk works is damage, and no restart would cure it. It
 *       reads as zeros, so that it fails its checksum and is repaired like any other damage.
 * </ul>
 */
public final class RetryingDisk implements Disk {
    private static final Logger LOG = LoggerFactory.getLogger(RetryingDisk.class);

    private static final int SECTOR_BYTES = 4096;
    private static final String PROBE = "probe";

    private final Disk disk;
    private final Scheduler scheduler;
    private final DiskTuning tuning;
    private final Counters counters;
    private final Set<String> filesWithBadSectors = ConcurrentHashMap.newKeySet();

    public RetryingDisk(Platform platform) {
        this.disk = platform.disk();
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().disk();
        this.counters = platform.counters();
    }

    @Override
    public File open(String path) {
        return new RetryingFile(path, get(() -> disk.open(path)));
    }

    @Override
    public List<String> list(String folder) {
        return get(() -> disk.list(folder));
    }

    @Override
    public List<String> paths() {
        return get(disk::paths);
    }

    @Override
    public void rename(String from, String to) {
        run(() -> disk.rename(from, to));
    }

    @Override
    public void delete(String path) {
        run(() -> disk.delete(path));
    }

    @Override
    public Optional<Scratch> scratch(long bytes, long spareBytes) {
        return disk.scratch(bytes, spareBytes);
    }

    @Override
    public long freeBytes() {
        return get(disk::freeBytes);
    }

    @Override
    public BitSet tryRead(List<Block> blocks) {
        return disk.tryRead(blocks.stream()
                .map(block -> block.file() instanceof RetryingFile retrying
                        ? new Block(retrying.file, block.offset(), block.into())
                        : block)
                .toList());
    }

    private void run(Runnable call) {
        get(() -> {
            call.run();
            return true;
        });
    }

    private <T> T get(Supplier<T> call) {
        try {
            return retry(call, tuning.retryTimeoutMillis);
        } catch (DiskError lasting) {
            throw scheduler.halt("the disk has failed: " + lasting.getMessage());
        }
    }

    private <T> T retry(Supplier<T> call, long timeoutMillis) {
        long start = scheduler.monotonicMillis();
        long pauseMillis = tuning.firstPauseMillis;
        for (int attempt = 1; ; attempt++) {
            try {
                return call.get();
            } catch (DiskError error) {
                boolean timeIsUp =
                        attempt >= tuning.leastAttempts && scheduler.monotonicMillis() - start >= timeoutMillis;
                if (timeIsUp || !error.isRepeatable()) {
                    throw error;
                }
                if (attempt == 1) {
                    LOG.warn("Retrying after an I/O error: {}", error.getMessage());
                }
            }
            counters.increment(Counter.DISK_RETRIES);
            scheduler.block(pauseMillis);
            pauseMillis = Math.min(2 * pauseMillis, tuning.longestPauseMillis);
        }
    }

    /** Halts unless the device takes a write and a sync, which no cache can answer for it. */
    private void requireWorkingDevice() {
        try (File probe = open(PROBE)) {
            probe.append(new byte[1], 0, 1);
            probe.sync();
        } catch (TercetException full) {
            // A file system that can say that it is full is working.
        }
        delete(PROBE);
    }

    private final class RetryingFile implements File {
        private final String path;
        private final File file;

        RetryingFile(String path, File file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            return get(file::size);
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            long end = size();
            run(() -> {
                if (file.size() != end) {
                    file.truncate(end);
                }
                file.append(bytes, offset, length);
            });
        }

        @Override
        public byte[] read(long offset, int length) {
            try {
                return retry(
                        () -> file.read(offset, length),
                        filesWithBadSectors.contains(path) ? 0 : tuning.retryTimeoutMillis);
            } catch (DiskError lasting) {
                return readAroundBadSectors(offset, length);
            }
        }

        private byte[] readAroundBadSectors(long offset, int length) {
            byte[] bytes = new byte[length];
            for (int done = 0; done < length; ) {
                long at = offset + done;
                int piece = (int) Math.min(length - done, SECTOR_BYTES - at % SECTOR_BYTES);
                System.arraycopy(readSector(at, piece), 0, bytes, done, piece);
                done += piece;
            }
            return bytes;
        }

        /** A sector counts as bad only if it fails both before and after the device has proved that it works. */
        private byte[] readSector(long offset, int length) {
            try {
                return file.read(offset, length);
            } catch (DiskError suspect) {
                requireWorkingDevice();
            }
            try {
                return retry(() -> file.read(offset, length), 0);
            } catch (DiskError bad) {
                requireWorkingDevice();
                filesWithBadSectors.add(path);
                counters.increment(Counter.BAD_SECTOR_READS);
                LOG.error("{} has a bad sector at byte {}; replace this disk: {}", path, offset, bad.getMessage());
                return new byte[length];
            }
        }

        @Override
        public void truncate(long size) {
            run(() -> file.truncate(size));
        }

        @Override
        public void sync() {
            run(file::sync);
        }

        @Override
        public void dropCache() {
            file.dropCache();
        }

        /** Only a sync promises anything, and the descriptor is gone either way, so a failure here is merely logged. */
        @Override
        public void close() {
            try {
                file.close();
            } catch (DiskError error) {
                LOG.warn("Could not close a file: {}", error.getMessage());
            }
        }
    }
}
