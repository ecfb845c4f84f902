package dev.tercet.bookkeeper;

import java.io.IOException;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.AsyncCallback;

/**
 * Tells a bookie's garbage collector which ledgers to keep. The collector lists its own ledgers first, and this list is
 * never stale, so a ledger that is missing from it has been deleted. Nothing is collected without a quorum, or after a rollback. The
 * collector needs no other part of the interface.
 */
final class LiveLedgers implements LedgerManager {
    private final LedgerIds ids;
    private final RollbackCheck rollback;

    LiveLedgers(LedgerIds ids, RollbackCheck rollback) {
        this.ids = ids;
        this.rollback = rollback;
    }

    @Override
    public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
        try {
            rollback.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        } catch (IOException | ExecutionException | Supervisor.Fatal e) {
            throw new IllegalStateException("nothing is collected now", e);
        }
        Set<Long> live = ids.live().join();
        Iterator<Set<Long>> ranges =
                Stream.of(live).filter(range -> !range.isEmpty()).iterator();
        return new LedgerRangeIterator() {
            @Override
            public boolean hasNext() {
                return ranges.hasNext();
            }

            @Override
            public LedgerRange next() {
                return new LedgerRange(ranges.next());
            }
        };
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(long ledger, LedgerMetadata metadata) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> removeLedgerMetadata(long ledger, Version version) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledger) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
            long ledger, LedgerMetadata metadata, Version version) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void registerLedgerMetadataListener(long ledger, LedgerMetadataListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void unregisterLedgerMetadataListener(long ledger, LedgerMetadataListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void asyncProcessLedgers(
            Processor<Long> processor, AsyncCallback.VoidCallback done, Object context, int success, int failure) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
