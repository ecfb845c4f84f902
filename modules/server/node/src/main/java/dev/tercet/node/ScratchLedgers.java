package dev.tercet.node;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link WarmUp}'s ledgers: lists in memory, which stand for both bookies. */
final class ScratchLedgers implements Ledgers {
    private final Map<Long, Ledger> ledgers = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong();

    private static final class Ledger implements Writer {
        private final long id;
        private final List<byte[]> entries = new ArrayList<>();
        private boolean closed;

        Ledger(long id) {
            this.id = id;
        }

        @Override
        public long id() {
            return id;
        }

        @Override
        public synchronized CompletableFuture<Void> append(byte[] entry) {
            if (closed) {
                return CompletableFuture.failedFuture(new TercetException(ErrorCode.FENCED, "the ledger is closed"));
            }
            entries.add(entry);
            // A real append is never done at once, and the code that waits for it is to be compiled too.
            return new CompletableFuture<Void>().completeOnTimeout(null, 2, TimeUnit.MILLISECONDS);
        }

        @Override
        public synchronized void abandon() {
            closed = true;
        }

        synchronized long fence() {
            closed = true;
            return entries.size() - 1L;
        }

        synchronized Entry read(long entry) {
            return entry < entries.size()
                    ? new Entry(Presence.FOUND, entries.get((int) entry))
                    : Entry.notFound(Presence.ABSENT);
        }
    }

    @Override
    public CompletableFuture<Writer> create(Author author, String... nodes) {
        return CompletableFuture.completedFuture(ledgers.computeIfAbsent(ids.incrementAndGet(), Ledger::new));
    }

    /** Strays do no harm for the few seconds that these ledgers live. */
    @Override
    public CompletableFuture<List<Long>> leftBefore(Author author) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<Long> fence(String node, long ledger) {
        Ledger known = ledgers.get(ledger);
        return CompletableFuture.completedFuture(known == null ? -1 : known.fence());
    }

    @Override
    public CompletableFuture<Entry> read(String node, long ledger, long entry) {
        Ledger known = ledgers.get(ledger);
        return CompletableFuture.completedFuture(known == null ? Entry.notFound(Presence.UNSURE) : known.read(entry));
    }

    @Override
    public CompletableFuture<Long> countIntact(String node, long ledger, long firstEntry) {
        return read(node, ledger, firstEntry).thenApply(entry -> entry.presence() == Presence.FOUND ? 1L : 0L);
    }

    @Override
    public CompletableFuture<Void> delete(long ledger) {
        ledgers.remove(ledger);
        return CompletableFuture.completedFuture(null);
    }
}
