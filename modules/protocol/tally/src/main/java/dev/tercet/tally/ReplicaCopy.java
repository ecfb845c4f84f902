package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.function.Consumer;

/**
 * The calls by which one tally catches up from another, or repairs itself. Both replicas of a part give a subscriber
 * the same id, so the entries of their logs are the same bytes.
 */
final class ReplicaCopy {
    /** About 2 MB. */
    private static final int HISTORY_PAGE_INTERVALS = 1 << 16;

    /** @param after the epoch of the caller's last entry */
    record AskTail(Part part, long after) {}

    /**
     * @param through the sender has no other entries through this epoch
     * @param more there are later entries that did not fit
     * @param lacksCredits the sender cannot get its next credits from the slices either
     */
    record Tail(List<byte[]> entries, long through, boolean more, boolean lacksCredits) {}

    /** The next bytes of a file. Files come one after another, and a piece without a file name ends the copy. */
    record Piece(String file, byte[] bytes) {
        static Piece end() {
            return new Piece("", new byte[0]);
        }
    }

    record AskEntry(Part part, long epoch) {}

    record AskHistory(Part part, long from, long until) {}

    /** Records as they are stored, with their checksums. */
    record Bytes(byte[] bytes) {}

    /** Fails with TRIMMED if the log does not reach back that far. */
    static final Rpc<AskTail, Tail> TAIL = new Rpc<>("tally.tail", AskTail.class, Tail.class);

    /** An empty reply means that the replica will never have the entry intact. */
    static final Rpc<AskEntry, Bytes> ENTRY = new Rpc<>("tally.entry", AskEntry.class, Bytes.class);

    static final Rpc<AskHistory, Bytes> HISTORY = new Rpc<>("tally.history", AskHistory.class, Bytes.class);
    static final Rpc<Part, Piece> FILES = new Rpc<>("tally.files", Part.class, Piece.class);

    private ReplicaCopy() {}

    static Tail tail(Scheduler scheduler, Store store, long after, boolean lacksCredits) {
        return store.log().reading(after, span -> {
            if (after < span.floor()) {
                throw new TercetException(ErrorCode.TRIMMED, "the tally's log starts after epoch " + span.floor());
            }
            List<Stored> missing = span.between(after, span.lastEpoch());
            List<Stored> sent = Stored.firstBytes(missing, store.tuning().stepBytes);
            boolean more = sent.size() < missing.size();
            long through = more ? sent.getLast().epoch() : store.applied();
            return new Tail(
                    scheduler.offload(() -> sent.stream().map(Stored::copy).toList()), through, more, lacksCredits);
        });
    }

    static Bytes entry(Scheduler scheduler, Store store, long epoch, boolean lacksCredits) {
        if (epoch > store.applied() && !lacksCredits) {
            throw new TercetException(ErrorCode.NOT_READY, "the other replica has not reached epoch " + epoch);
        }
        return store.log().reading(epoch - 1, span -> scheduler.offload(() -> new Bytes(intactEntry(span, epoch))));
    }

    static Bytes history(Store store, AskHistory ask) {
        List<Interval> found = store.intervals(ask.from(), ask.until());
        return new Bytes(Interval.encode(found.subList(0, Math.min(found.size(), HISTORY_PAGE_INTERVALS))));
    }

    /** Sends a fresh snapshot and then the log, verifying each entry. The store goes on applying meanwhile. */
    static void sendFiles(Scheduler scheduler, Store store, Consumer<Piece> out) {
        store.log().reading(Long.MIN_VALUE, _ -> {
            Snapshot.take(store, scheduler, frame -> out.accept(new Piece(Store.NEW_SNAPSHOT, frame)));
            for (Stored stored : store.log().span().all()) {
                out.accept(new Piece(Store.LOG + "/" + stored.segment().name, scheduler.offload(stored::copy)));
            }
            return true;
        });
    }

    /** Fills an empty folder. The snapshot gets its name last, so recovery never takes half a copy for a whole one. */
    static void receiveFiles(Platform platform, Identity identity, Network.Inbound<Piece> pieces) {
        Scheduler scheduler = platform.scheduler();
        Disk disk = platform.disk();
        long silenceMillis = platform.tuning().tally().copySilenceMillis;
        try (pieces) {
            for (Piece piece = pieces.next(silenceMillis); !piece.file().isEmpty(); ) {
                String name = piece.file();
                try (Disk.File file = scheduler.offload(() -> disk.open(identity.tablePath(name)))) {
                    for (; name.equals(piece.file()); piece = pieces.next(silenceMillis)) {
                        byte[] bytes = piece.bytes();
                        scheduler.offload(() -> file.append(bytes, 0, bytes.length));
                    }
                    scheduler.offload(file::sync);
                }
            }
        }
        scheduler.offload(
                () -> disk.rename(identity.tablePath(Store.NEW_SNAPSHOT), identity.tablePath(Store.SNAPSHOT)));
    }

    private static byte[] intactEntry(Span span, long epoch) {
        return span.between(epoch - 1, epoch).stream()
                .findFirst()
                .flatMap(stored -> stored.intactIn(stored.segment().file()))
                .orElse(new byte[0]);
    }
}
