package dev.tercet.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;

/**
 * Notices that the registry is older than this bookie, as it is when most voters' disks were restored from backups. The
 * bookie would otherwise delete its newer ledgers as garbage, and their numbers would be given to other ledgers.
 */
final class RollbackCheck {
    private final LedgerIds ids;
    private final FailStopStorage storage;
    private volatile long forgotten = -1;

    RollbackCheck(LedgerIds ids, FailStopStorage storage) {
        this.ids = ids;
        this.storage = storage;
    }

    /** Fails if the bookie holds a ledger whose number the registry has not given out yet, or if there is no quorum. */
    void run() throws IOException, InterruptedException, ExecutionException, Supervisor.Fatal {
        // The ledgers are listed first, so each was created before the registry is asked.
        NavigableSet<Long> held = new TreeSet<>();
        storage.getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(held::add);
        for (long ledger : held.tailSet(ids.next().get())) {
            if (beginsIntact(ledger)) {
                forgotten = ledger;
            }
        }
        requireNothingFound();
    }

    /** Fails if any run has found a rollback, on whichever thread. */
    void requireNothingFound() throws Supervisor.Fatal {
        if (forgotten >= 0) {
            throw new Supervisor.Fatal("the registry has been rolled back, and has forgotten ledger " + forgotten
                    + "; put the voters' newest disks back");
        }
    }

    /** The journal has no checksums, so a flipped bit can invent a ledger. Only an entry's own checksum proves one. */
    private boolean beginsIntact(long ledger) throws IOException {
        ByteBuf stored;
        try {
            stored = storage.readStored(ledger, 0);
        } catch (Bookie.NoLedgerException | Bookie.NoEntryException absent) {
            return false;
        } catch (IOException | BookieException | RuntimeException failure) {
            if (storage.isDamage(failure, ledger, 0)) {
                return false;
            }
            throw new IOException("cannot read ledger " + ledger + " now", failure);
        }
        byte[] bytes = ByteBufUtil.getBytes(stored);
        stored.release();
        return StoredEntry.decode(bytes)
                .filter(entry -> entry.ledger() == ledger)
                .isPresent();
    }
}
