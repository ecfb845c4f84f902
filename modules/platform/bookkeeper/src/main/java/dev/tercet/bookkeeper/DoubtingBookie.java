package dev.tercet.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * A bookie that does not trust its own disk, which may be an old copy. It refuses appends to a ledger that is in {@link
 * Doubt}, since it may have forgotten a fence. It never says that such a ledger's entry is absent, since it may have
 * forgotten the entry. That makes BookKeeper's cookies unnecessary, and it does not register in ZooKeeper either.
 */
final class DoubtingBookie extends BookieImpl {
    /**
     * BookKeeper's protocol has no request to check entries where they lie. So a read whose entry number has this flag
     * checks the entries from that number on, and the reply's last confirmed entry is the last one found intact.
     */
    static final long SCRUB_FLAG = 1L << 62;

    /** Other reads wait behind a scrub, so one request does only this much. */
    private static final long SCRUB_BYTES = 4 << 20;

    private static final int SCRUB_ENTRIES = 1024;

    /** Every ledger has this password on disk. The one in a request names its {@link Addressee}. */
    private static final byte[] STORED_KEY = new byte[BookieProtocol.MASTER_KEY_LENGTH];

    private final FailStopStorage storage;
    private final Doubt doubt;
    private final Addressee self;

    DoubtingBookie(
            ServerConfiguration settings,
            FailStopStorage storage,
            DiskChecker disk,
            LedgerDirsManager folders,
            ByteBufAllocator allocator,
            Doubt doubt,
            Addressee self)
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
        this.storage = storage;
        this.doubt = doubt;
        this.self = self;
        storage.registerLedgerDeletionListener(doubt::deleted);
    }

    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback callback, Object context, byte[] key)
            throws IOException, BookieException, InterruptedException {
        if (!self.isNamedBy(key)) {
            entry.release();
            throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
        }
        if (doubt.covers(entry.getLong(entry.readerIndex()))) {
            entry.release();
            throw BookieException.create(BookieException.Code.LedgerFencedException);
        }
        super.addEntry(entry, ackBeforeSync, callback, context, STORED_KEY);
    }

    @Override
    public CompletableFuture<Boolean> fenceLedger(long ledger, byte[] key) throws IOException, BookieException {
        if (!self.isNamedBy(key)) {
            throw BookieException.create(BookieException.Code.UnauthorizedAccessException);
        }
        return doubt.coversForGood(ledger)
                ? CompletableFuture.completedFuture(true)
                : super.fenceLedger(ledger, STORED_KEY);
    }

    @Override
    public ByteBuf readEntry(long ledger, long entry) throws IOException, BookieException {
        if (entry >= SCRUB_FLAG) {
            long lastIntact = scrub(ledger, entry - SCRUB_FLAG);
            return Unpooled.wrappedBuffer(new StoredEntry(ledger, entry, lastIntact, 0, new byte[0]).encode());
        }
        try {
            return super.readEntry(ledger, entry);
        } catch (NoLedgerException | NoEntryException absent) {
            if (doubt.covers(ledger)) {
                throw new BookieException.DataUnknownException(absent);
            }
            throw absent;
        } catch (IOException | RuntimeException failure) {
            requireDamage(failure, ledger, entry);
            throw new BookieException.DataUnknownException(failure);
        }
    }

    private long scrub(long ledger, long first) throws IOException, BookieException {
        long next = first;
        for (long bytes = 0; bytes < SCRUB_BYTES && next < first + SCRUB_ENTRIES; next++) {
            ByteBuf stored;
            try {
                stored = storage.readStored(ledger, next);
            } catch (NoLedgerException | NoEntryException absent) {
                break;
            } catch (IOException | RuntimeException failure) {
                requireDamage(failure, ledger, next);
                break;
            }
            byte[] encoded = ByteBufUtil.getBytes(stored);
            stored.release();
            if (StoredEntry.decode(encoded).isEmpty()) {
                break;
            }
            bytes += encoded.length;
        }
        return next - 1;
    }

    /** Any other failure fails the request, which is then made again. "Unsure" could end a ledger too early. */
    private void requireDamage(Exception failure, long ledger, long entry) throws IOException {
        if (!storage.isDamage(failure, ledger, entry)) {
            throw new IOException("cannot read an entry now", failure);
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
