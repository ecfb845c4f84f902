package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A new ledger that no document lists yet, and into which existing entries are copied. */
final class Draft {
    private static final int MAX_IN_FLIGHT = 256;

    private record Sent(CompletableFuture<Void> confirmed, int bytes) {}

    private final Platform platform;
    private final Bookies bookies;
    private final List<Copy> copies;
    private final Ledgers.Writer writer;
    private final Deque<Sent> inFlight = new ArrayDeque<>();
    private long inFlightBytes;

    /** Creates the ledger on the best pair of bookies. Fails if there is none, or the registry is unavailable. */
    Draft(Platform platform, Bookies bookies, Ledgers.Author author) {
        this.platform = platform;
        this.bookies = bookies;
        copies = bookies.best()
                .orElseThrow(() -> new TercetException(ErrorCode.NO_SECOND_SITE, "no other site is within reach"));
        try {
            writer = platform.scheduler()
                    .await(platform.ledgers()
                            .create(author, copies.get(0).node(), copies.get(1).node()));
        } catch (TercetException failed) {
            if (failed.code() != ErrorCode.NO_QUORUM) {
                bookies.reportFailure(copies);
            }
            throw failed;
        }
    }

    List<Copy> copies() {
        return copies;
    }

    Ledgers.Writer writer() {
        return writer;
    }

    void append(Entry entry) {
        while (inFlightBytes >= bookies.windowBytes(copies) || inFlight.size() >= MAX_IN_FLIGHT) {
            awaitOldest();
        }
        inFlight.add(new Sent(writer.append(entry.encoded()), entry.encoded().length));
        inFlightBytes += entry.encoded().length;
    }

    void awaitConfirmed() {
        while (!inFlight.isEmpty()) {
            awaitOldest();
        }
    }

    /** Nobody waits for the deletion: if it fails, the log's next writer collects the ledger. */
    void discard() {
        writer.abandon();
        platform.ledgers().delete(writer.id());
    }

    private void awaitOldest() {
        Sent oldest = inFlight.removeFirst();
        inFlightBytes -= oldest.bytes();
        if (!Futures.succeeds(platform.scheduler(), oldest.confirmed(), bookies.timeoutMillis())) {
            bookies.reportFailure(copies);
            throw new TercetException(ErrorCode.NO_REPLY, "the bookies " + copies + " do not confirm");
        }
    }
}
