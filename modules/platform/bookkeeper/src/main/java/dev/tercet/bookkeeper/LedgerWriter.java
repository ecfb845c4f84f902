package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a ledger to all of its bookies, and never to another. Thread-safe. */
final class LedgerWriter implements Ledgers.Writer {
    private final long id;
    private final List<BookieLink> bookies;
    private final Deque<Append> unconfirmed = new ArrayDeque<>();
    private long nextEntry;
    private long ledgerBytes;
    private @Nullable TercetException failure;
    private List<String> refusers = List.of();

    private record Append(CompletableFuture<Void> confirmed, List<BookieLink> awaited) {}

    LedgerWriter(long id, List<BookieLink> bookies) {
        this.id = id;
        this.bookies = bookies;
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public synchronized CompletableFuture<Void> append(byte[] payload) {
        if (payload.length > Ledgers.MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + payload.length + " bytes is too large");
        }
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        long entry = nextEntry++;
        ledgerBytes += payload.length;
        byte[] encoded = new StoredEntry(id, entry, entry - unconfirmed.size() - 1, ledgerBytes, payload).encode();
        Append append = new Append(new CompletableFuture<>(), new ArrayList<>(bookies));
        unconfirmed.add(append);
        for (BookieLink bookie : bookies) {
            bookie.add(id, entry, encoded).whenComplete((done, refusal) -> {
                if (refusal == null) {
                    stored(append, bookie);
                } else {
                    fail((TercetException) refusal, List.of(bookie.node()));
                }
            });
        }
        return append.confirmed;
    }

    @Override
    public synchronized List<String> laggards() {
        return unconfirmed.isEmpty()
                ? refusers
                : unconfirmed.peek().awaited.stream().map(BookieLink::node).toList();
    }

    private synchronized void stored(Append append, BookieLink bookie) {
        append.awaited.remove(bookie);
        while (failure == null
                && !unconfirmed.isEmpty()
                && unconfirmed.peek().awaited.isEmpty()) {
            unconfirmed.remove().confirmed.complete(null);
        }
    }

    private synchronized void fail(TercetException cause, List<String> nodes) {
        if (failure == null) {
            failure = cause;
            refusers = nodes;
        }
        while (!unconfirmed.isEmpty()) {
            unconfirmed.remove().confirmed.completeExceptionally(failure);
        }
    }

    @Override
    public void abandon() {
        fail(new TercetException(ErrorCode.NO_REPLY, "ledger " + id + " was abandoned"), List.of());
    }
}
