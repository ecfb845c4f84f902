package dev.tercet.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * A bookie that does not trust its own disk. To a ledger that is in {@link Doubt} it takes no appends, since it may
 * have forgotten a fence, and it never says that an entry is absent, since it may have forgotten the entry. That makes
 * BookKeeper's cookies unnecessary, and it does not register in ZooKeeper either.
 */
final class DoubtingBookie extends BookieImpl {
    private final Doubt doubt;

    DoubtingBookie(
            ServerConfiguration settings,
            LedgerStorage storage,
            DiskChecker disk,
            LedgerDirsManager folders,
            ByteBufAllocator allocator,
            Doubt doubt)
            throws IOException, InterruptedException, BookieException {
        super(
                settings,
                null,
                storage,
                disk,
                folders,
                folders,
                NullStatsLogger.INSTANCE,
                allocator,
                BookieServiceInfo.NO_INFO);
        this.doubt = doubt;
        storage.registerLedgerDeletionListener(doubt::deleted);
    }

    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] key)
            throws IOException, BookieException, InterruptedException {
        if (doubt.covers(entry.getLong(entry.readerIndex()))) {
            entry.release();
            throw BookieException.create(BookieException.Code.LedgerFencedException);
        }
        super.addEntry(entry, ackBeforeSync, callback, context, key);
    }

    @Override
    public CompletableFuture<Boolean> fenceLedger(long ledger, byte[] key) throws IOException, BookieException {
        return doubt.coversForGood(ledger) ? CompletableFuture.completedFuture(true) : super.fenceLedger(ledger, key);
    }

    @Override
    public ByteBuf readEntry(long ledger, long entry) throws IOException, BookieException {
        try {
            return super.readEntry(ledger, entry);
        } catch (NoLedgerException | NoEntryException absent) {
            if (doubt.covers(ledger)) {
                throw new BookieException.DataUnknownException(absent);
            }
            throw absent;
        } catch (IOException | RuntimeException damaged) {
            throw new BookieException.DataUnknownException(damaged);
        }
    }

    /**
     * BookKeeper adds this to every reply. Nobody uses it, and a damaged last entry would fail the reads of all others.
     */
    @Override
    public long readLastAddConfirmed(long ledger) {
        return -1;
    }
}
