package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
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

    /** Creates the ledger on the best bookies. Fails if there are none, or the registry is unavailable. */
    Draft(Platform platform, Bookies bookies, Ledgers.Author author, List<String> suspects) {
        this.platform = platform;
        this.bookies = bookies;
        copies = bookies.best(suspects)
                .orElseThrow(() -> new TercetException(ErrorCode.NO_SECOND_SITE, "no other site is within reach"));
        try {
            writer = platform.scheduler()
                    .await(platform.ledgers()
                            .create(author, copies.stream().map(Copy::node).toArray(String[]::new)));
        } catch (TercetException failed) {
            if (failed.code() != ErrorCode.NO_QUORUM) {
                bookies.reportFailure(copies, List.of());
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
            awaitOldest(bookies.timeoutMillis());
        }
        inFlight.add(new Sent(writer.append(entry.encoded()), entry.encoded().length));
        inFlightBytes += entry.encoded().length;
    }

    /** Waits until no more than that is unconfirmed. */
    void awaitRoom(long bytes) {
        while (inFlightBytes > bytes) {
            awaitOldest(bookies.timeoutMillis());
        }
    }

    void awaitConfirmed() {
        while (!inFlight.isEmpty()) {
            awaitOldest(bookies.timeoutMillis());
        }
    }

    /** Gives every bookie a first entry, or discards the ledger and fails. The entry may queue behind the log's own. */
    void reserve() {
        try {
            append(Entry.reservation());
            awaitOldest(bookies.timeoutMillis() + platform.tuning().log().progressGraceMillis);
        } catch (TercetException | Cancelled failure) {
            discard();
            throw failure;
        }
    }

    /** Nobody waits for the deletion: if it fails, the log's next writer collects the ledger. */
    void discard() {
        writer.abandon();
        platform.ledgers().delete(writer.id());
    }

    /** A bookie lags only behind another. While none has answered, the machines are all slow, and others would be no faster. */
    private void awaitFirstBookie(Sent sent) {
        Scheduler scheduler = platform.scheduler();
        long untilMillis = scheduler.monotonicMillis() + platform.tuning().deadlines().lateMillis;
        while (!sent.confirmed().isDone()
                && scheduler.monotonicMillis() < untilMillis
                && writer.laggards().stream().filter(bookies::isReachable).count() == copies.size()) {
            Futures.succeeds(scheduler, sent.confirmed(), platform.tuning().deadlines().pollMillis);
        }
    }

    private void awaitOldest(long timeoutMillis) {
        Sent oldest = inFlight.removeFirst();
        inFlightBytes -= oldest.bytes();
        awaitFirstBookie(oldest);
        Scheduler scheduler = platform.scheduler();
        long untilMillis = scheduler.monotonicMillis() + timeoutMillis;
        while (!Futures.succeeds(
                scheduler, oldest.confirmed(), platform.tuning().deadlines().pollMillis)) {
            List<String> dead =
                    writer.laggards().stream().filter(bookies::isDown).toList();
            if (oldest.confirmed().isCompletedExceptionally()
                    || !dead.isEmpty()
                    || scheduler.monotonicMillis() >= untilMillis) {
                bookies.reportFailure(copies, dead.isEmpty() ? writer.laggards() : dead);
                throw new TercetException(ErrorCode.NO_REPLY, "the bookies " + copies + " do not confirm");
            }
        }
    }
}
