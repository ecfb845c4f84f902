package dev.tercet.log;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.LogTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The pipeline into the open ledger. Entries wait, are sent as the window allows, and are confirmed in order. Those
 * that a ledger leaves unconfirmed are sent again to the next, unless their record is withdrawn.
 */
final class Appender {
    /** @param done fails if the log closes first, and is completed by the record's last entry */
    private record Pending(Entry entry, byte[] record, boolean isBulky, CompletableFuture<LogRecord> done) {}

    private record Sent(Pending pending, long entryId, long atMillis, CompletableFuture<Void> confirmed) {}

    private final Scheduler scheduler;
    private final LogTuning tuning;
    private final Scope scope;
    private final Signal sent;
    private final Signal advanced;
    private final Deque<Pending> waiting = new ArrayDeque<>();
    private final Deque<Sent> inFlight = new ArrayDeque<>();
    private Scope ledgerScope;
    private Ledgers.Writer writer;
    private Segment confirmed;
    private long windowBytes;
    private long inFlightBytes;
    private long nextEntryId;
    private long offsetBytes;
    private long mark;
    private long confirmedMillis;
    private boolean broken;
    private boolean isHeld;

    /** Continues a ledger that holds exactly the given segment. */
    Appender(Platform platform, Scope scope, Ledgers.Writer writer, Segment segment, long windowBytes) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().log();
        this.confirmedMillis = scheduler.monotonicMillis();
        this.scope = scope;
        this.sent = new Signal(scheduler);
        this.advanced = new Signal(scheduler);
        offsetBytes = segment.offsetBytes();
        mark = segment.mark();
        use(writer, segment, segment.last() + 1, windowBytes);
    }

    CompletableFuture<LogRecord> append(long recordMark, byte[] record, boolean isBulky) {
        if (recordMark < mark) {
            throw new IllegalArgumentException("mark " + recordMark + " would follow " + mark);
        }
        mark = recordMark;
        CompletableFuture<LogRecord> done = new CompletableFuture<>();
        for (Entry entry : Entry.split(record, mark, offsetBytes, tuning.entryBytes)) {
            enqueue(new Pending(entry, record, isBulky, done));
        }
        fillWindow();
        return done;
    }

    /**
     * Ends the present segment at its last confirmed entry, returns it, and goes on in a reserved ledger.
     *
     * @param withdraws whether unconfirmed bulky records become empty ones. If any does, the pipeline {@link #isHeld}.
     */
    Segment switchTo(Ledgers.Writer next, List<Copy> copies, long nextWindowBytes, boolean withdraws) {
        Segment ended = confirmed;
        leaveLedger();
        if (withdraws && waiting.stream().anyMatch(Pending::isBulky)) {
            withdrawBulkyRecords();
            isHeld = true;
        }
        use(next, ended.next(next.id(), copies), 1, nextWindowBytes);
        open(ended);
        return ended;
    }

    /** Says in a reserved ledger where the one before it ends. */
    void open(Segment ended) {
        send(new Pending(Entry.opening(ended), new byte[0], false, new CompletableFuture<>()));
        fillWindow();
    }

    /** Whether it works, and all that was appended is confirmed. */
    boolean isDrained() {
        return inFlight.isEmpty() && waiting.isEmpty() && !broken;
    }

    /** Returns when the newest mark is confirmed, so that sending the rest again would not delay it, or the time is up. */
    void awaitMark(long timeoutMillis) {
        advanced.await(() -> confirmed.mark() >= mark, timeoutMillis);
    }

    /** Whether no record is sent until {@link #release}. */
    boolean isHeld() {
        return isHeld;
    }

    void release() {
        isHeld = false;
        fillWindow();
    }

    /** The open segment, as far as it is confirmed. */
    Segment confirmed() {
        return confirmed;
    }

    long unconfirmedBytes() {
        return offsetBytes - confirmed.offsetBytes();
    }

    List<String> laggards() {
        return writer.laggards();
    }

    /** How long the oldest entry in flight has waited. */
    long waitedMillis() {
        return inFlight.isEmpty()
                ? 0
                : scheduler.monotonicMillis() - inFlight.getFirst().atMillis();
    }

    boolean isBroken() {
        return broken;
    }

    /** Whether the oldest entry in flight has waited too long. It gets more time while earlier ones keep being confirmed. */
    boolean isSlow(long timeoutMillis) {
        if (inFlight.isEmpty() || inFlight.getFirst().confirmed().isDone()) {
            return false;
        }
        long sentMillis = inFlight.getFirst().atMillis();
        long graceMillis = Math.clamp(confirmedMillis - sentMillis, 0, tuning.progressGraceMillis);
        return scheduler.monotonicMillis() - sentMillis > timeoutMillis + graceMillis;
    }

    void close(TercetException reason) {
        leaveLedger();
        broken = true;
        waiting.forEach(pending -> pending.done().completeExceptionally(reason));
        waiting.clear();
    }

    private void use(Ledgers.Writer next, Segment segment, long entryId, long nextWindowBytes) {
        writer = next;
        confirmed = segment;
        nextEntryId = entryId;
        windowBytes = nextWindowBytes;
        broken = false;
        Scope own = scope.child();
        ledgerScope = own;
        own.spawn("log-confirm", () -> confirmInOrder(own));
    }

    private void leaveLedger() {
        ledgerScope.close();
        writer.abandon();
        while (!inFlight.isEmpty()) {
            Pending pending = inFlight.removeLast().pending();
            if (!pending.entry().isOpening()) {
                waiting.addFirst(pending);
            }
        }
        inFlightBytes = 0;
    }

    /** Readers skip the parts that were confirmed already, as they do after a crash. */
    private void withdrawBulkyRecords() {
        List<Pending> unconfirmed = List.copyOf(waiting);
        waiting.clear();
        offsetBytes = confirmed.offsetBytes();
        for (Pending pending : unconfirmed) {
            Entry entry = pending.entry();
            if (!pending.isBulky()) {
                enqueue(new Pending(entry.movedAfter(offsetBytes), pending.record(), false, pending.done()));
            } else if (entry.endsRecord()) {
                Entry empty = Entry.split(new byte[0], entry.mark(), offsetBytes, tuning.entryBytes)
                        .getFirst();
                enqueue(new Pending(empty, new byte[0], false, pending.done()));
            }
        }
    }

    private void enqueue(Pending pending) {
        offsetBytes = pending.entry().offsetBytes();
        waiting.add(pending);
    }

    private void fillWindow() {
        while (!broken && !isHeld && !waiting.isEmpty() && inFlightBytes < windowBytes) {
            send(waiting.removeFirst());
        }
    }

    private void send(Pending pending) {
        byte[] bytes = pending.entry().encoded();
        inFlightBytes += bytes.length;
        inFlight.add(new Sent(pending, nextEntryId++, scheduler.monotonicMillis(), writer.append(bytes)));
        sent.fire();
    }

    private void confirmInOrder(Scope own) {
        while (!own.isClosed()) {
            sent.await(() -> !inFlight.isEmpty());
            Sent oldest = inFlight.getFirst();
            boolean saved = Futures.succeeds(scheduler, oldest.confirmed(), Scheduler.FOREVER);
            if (own.isClosed()) {
                return;
            }
            if (!saved) {
                broken = true;
                return;
            }
            inFlight.removeFirst();
            Entry entry = oldest.pending().entry();
            inFlightBytes -= entry.encoded().length;
            confirmedMillis = scheduler.monotonicMillis();
            confirmed = confirmed.through(oldest.entryId(), entry);
            if (entry.endsRecord()) {
                LogRecord.Place place = LogRecord.Place.of(confirmed, oldest.entryId(), entry.parts());
                oldest.pending()
                        .done()
                        .complete(new LogRecord(entry.mark(), oldest.pending().record(), place));
            }
            fillWindow();
            advanced.fire();
        }
    }
}
