package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a ledger to both of its bookies, and never to another. Thread-safe. */
final class PairWriter implements Ledgers.Writer {
    private final long id;
    private final BookieLink first;
    private final BookieLink second;
    private final Deque<Append> unconfirmed = new ArrayDeque<>();
    private long nextEntry;
    private long ledgerBytes;
    private @Nullable TercetException failure;

    private static final class Append {
        final CompletableFuture<Void> confirmed = new CompletableFuture<>();
        int copies;
    }

    PairWriter(long id, BookieLink first, BookieLink second) {
        this.id = id;
        this.first = first;
        this.second = second;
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
        Append append = new Append();
        unconfirmed.add(append);
        for (BookieLink bookie : List.of(first, second)) {
            bookie.add(id, entry, encoded).whenComplete((done, refusal) -> {
                if (refusal == null) {
                    stored(append);
                } else {
                    fail((TercetException) refusal);
                }
            });
        }
        return append.confirmed;
    }

    private synchronized void stored(Append append) {
        append.copies++;
        while (failure == null && !unconfirmed.isEmpty() && unconfirmed.peek().copies == 2) {
            unconfirmed.remove().confirmed.complete(null);
        }
    }

    private synchronized void fail(TercetException cause) {
        if (failure == null) {
            failure = cause;
        }
        while (!unconfirmed.isEmpty()) {
            unconfirmed.remove().confirmed.completeExceptionally(failure);
        }
    }

    @Override
    public void abandon() {
        fail(new TercetException(ErrorCode.NO_REPLY, "ledger " + id + " was abandoned"));
    }
}
