package dev.tercet.bookkeeper;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.EntryLocationIndex;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * BookKeeper's storage, except that once a flush has failed all later ones do. In the original the next flush finds
 * nothing to write and succeeds, whereupon the journal lets go of entries that are only in memory.
 */
final class FailStopStorage extends DbLedgerStorage {
    private static final Logger LOG = LoggerFactory.getLogger(FailStopStorage.class);

    private final Path entryLogs;
    private volatile boolean failed;
    private volatile @Nullable EntryLogger entries;

    private volatile @Nullable EntryLocationIndex locations;

    FailStopStorage(Path folder) {
        entryLogs = folder.resolve("ledgers/current");
    }

    /** Bypasses the read cache, which would hide damage on the disk. The caller releases the entry. */
    ByteBuf readStored(long ledger, long entry) throws IOException, BookieException {
        long location = getLocation(ledger, entry);
        // An entry without a location has not left the write cache yet, or does not exist.
        return location == 0
                ? getEntry(ledger, entry)
                : Objects.requireNonNull(entries).readEntry(ledger, entry, location);
    }

    /** Whether a read failed because the stored entry is damaged or gone, and so will fail again. */
    boolean isDamage(Exception failure, long ledger, long entry) throws IOException {
        if (BookieErrors.isUnopenedEntryLog(failure)) {
            long stored = entry == BookieProtocol.LAST_ADD_CONFIRMED ? getLastEntryInLedger(ledger) : entry;
            return Files.notExists(entryLogs.resolve(Long.toHexString(getLocation(ledger, stored) >> 32) + ".log"));
        }
        return BookieErrors.isDamagedEntry(failure) || BookieErrors.isDamagedIndex(failure);
    }

    /** Whether the entry log with this name can be read, and has entries of none but these ledgers. */
    boolean hasOnly(String entryLog, Set<Long> ledgers) {
        try {
            long id = Long.parseLong(entryLog.substring(0, entryLog.indexOf('.')), 16);
            return entryLog.endsWith(".log")
                    && ledgers.containsAll(Objects.requireNonNull(entries)
                            .getEntryLogMetadata(id)
                            .getLedgersMap()
                            .keys());
        } catch (IOException | RuntimeException unreadable) {
            return false;
        }
    }

    /** Moves the index's newest entries from memory into a table, so that they no longer depend on RocksDB's log. */
    void saveIndex() {
        try {
            Objects.requireNonNull(locations).compact();
        } catch (IOException e) {
            LOG.warn("The bookie cannot rewrite its index: {}", e.toString());
        }
    }

    /** Whether a flush has failed. The bookie must then start again and replay its journal. */
    boolean hasFailed() {
        return failed;
    }

    /** Leaves the journal as it is, for a bookie that did not get to replay all of it. */
    void stopFlushing() {
        failed = true;
    }

    @Override
    protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
            ServerConfiguration settings,
            LedgerManager ledgers,
            LedgerDirsManager ledgerFolders,
            LedgerDirsManager indexFolders,
            EntryLogger entryLog,
            StatsLogger stats,
            long writeCacheBytes,
            long readCacheBytes,
            int readAheadEntries,
            long readAheadBytes)
            throws IOException {
        entries = entryLog;
        SingleDirectoryDbLedgerStorage storage =
                new SingleDirectoryDbLedgerStorage(
                        settings,
                        ledgers,
                        ledgerFolders,
                        indexFolders,
                        entryLog,
                        stats,
                        allocator,
                        writeCacheBytes,
                        readCacheBytes,
                        readAheadEntries,
                        readAheadBytes) {
                    private final Object flushing = new Object();
                    private volatile boolean closing;

                    @Override
                    public void checkpoint(Checkpoint checkpoint) throws IOException {
                        synchronized (flushing) {
                            if (failed) {
                                throw new IOException("an earlier flush failed");
                            }
                            try {
                                super.checkpoint(checkpoint);
                            } catch (IOException | RuntimeException | Error e) {
                                failed = true;
                                LOG.error("The bookie cannot flush, and will replay its journal: {}", e.toString());
                                throw e;
                            }
                        }
                    }

                    // Shutting down begins with a flush, and would leave the files open if that threw.
                    @Override
                    public void flush() throws IOException {
                        try {
                            super.flush();
                        } catch (IOException e) {
                            if (!closing) {
                                throw e;
                            }
                            LOG.warn("The bookie closes with entries that are only in its journal: {}", e.getMessage());
                        }
                    }

                    @Override
                    public void shutdown() throws InterruptedException {
                        closing = true;
                        super.shutdown();
                    }
                };
        locations = storage.getEntryLocationIndex();
        return storage;
    }
}
