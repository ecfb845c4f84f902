package dev.tercet.ingest;

import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.LogReader;
import dev.tercet.log.LogRecord;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Serves a lane's sealed epochs: the recent ones from memory, older ones from its ledgers. */
final class LaneFeed implements FeedSource {
    private static final long KEEP_BYTES = 32 << 20;
    private static final long KEEP_MILLIS = 20_000;
    private static final int MAX_REPLAYS = 12;
    private static final long REPLAY_IDLE_MILLIS = 10_000;
    private static final int MIN_REFERRED_BYTES = 128;

    /** A reader's place in the ledgers, with what was read ahead for it. It is found again by its epoch. */
    private record Replay(LogReader reader, Epochs epochs, long usedMillis) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final ReplicatedLog log;
    private final Epochs recent;
    private final Signal grown;
    private final Deque<Replay> replays = new ArrayDeque<>();

    LaneFeed(Scheduler scheduler, Membership membership, ReplicatedLog log) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.log = log;
        this.grown = new Signal(scheduler);
        // The last owner may have stamped batches into the epoch that it left open.
        recent = new Epochs(log.mark() + 1, log.mark());
    }

    long sealed() {
        return recent.sealed();
    }

    /** @param edges empty for a seal */
    void confirmed(LogRecord record, byte[] edges) {
        recent.seal(record.mark());
        recent.add(StoredBatch.epochOf(record), edges, record.place());
        recent.dropThrough(record.mark() - membership.record().epochs(KEEP_MILLIS));
        recent.shrink(KEEP_BYTES);
        replays.removeIf(replay -> scheduler.monotonicMillis() - replay.usedMillis > REPLAY_IDLE_MILLIS);
        grown.fire();
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        if (!grown.await(() -> sealed() > after, WAIT_MILLIS)) {
            return Chunk.empty(after);
        }
        Function<List<Epochs.Piece>, byte[]> toPayload = pieces -> payload(pieces, tags, referencesFor);
        return after >= recent.start() ? recent.chunk(after, toPayload) : replay(after, toPayload);
    }

    private Chunk replay(long after, Function<List<Epochs.Piece>, byte[]> toPayload) {
        if (after <= log.trimmedMark()) {
            throw new TercetException(
                    ErrorCode.TRIMMED, "the lane is trimmed through epoch " + (log.trimmedMark() + 1));
        }
        Replay replay = replays.stream()
                .filter(candidate -> candidate.epochs.start() == after)
                .findFirst()
                .orElseGet(() -> new Replay(log.read(after), new Epochs(after, after), 0));
        replays.remove(replay);
        try {
            fill(replay);
        } catch (TercetException unreadable) {
            // Even TRIMMED speaks only of this reader's position. Whether the epochs are gone is for the next call to
            // say.
            throw new TercetException(ErrorCode.NOT_READY, unreadable.getMessage());
        }
        Chunk chunk = replay.epochs.chunk(after, toPayload);
        replay.epochs.dropThrough(chunk.through());
        replays.addFirst(new Replay(replay.reader, replay.epochs, scheduler.monotonicMillis()));
        if (replays.size() > MAX_REPLAYS) {
            replays.removeLast();
        }
        return chunk;
    }

    private void fill(Replay replay) {
        Epochs epochs = replay.epochs;
        long deadlineMillis = scheduler.monotonicMillis() + WAIT_MILLIS;
        do {
            long sealedBefore = sealed();
            LogRecord record = replay.reader.next();
            if (record == null) {
                epochs.seal(sealedBefore);
                return;
            }
            epochs.seal(record.mark());
            if (!StoredBatch.isSeal(record)) {
                epochs.add(
                        StoredBatch.epochOf(record),
                        StoredBatch.decode(record.bytes()).edges(),
                        record.place());
            }
        } while (scheduler.monotonicMillis() < deadlineMillis
                && (epochs.bytes() < Epochs.CHUNK_BYTES || epochs.sealed() == epochs.start()));
    }

    private byte[] payload(List<Epochs.Piece> pieces, long tags, int referencesFor) {
        List<String> nodesThere = referencesFor == NO_SITE ? List.of() : membership.liveNodes(referencesFor);
        List<byte[]> sections = new ArrayList<>();
        for (Epochs.Piece piece : pieces) {
            Optional<String> holder = Optional.ofNullable(piece.place())
                    .flatMap(place ->
                            place.nodes().stream().filter(nodesThere::contains).findFirst());
            boolean refer = holder.isPresent() && selectedBytes(piece.edges(), tags) >= MIN_REFERRED_BYTES;
            sections.add(refer ? LocalCopies.reference(piece.place(), holder.get()) : piece.edges());
        }
        return Sections.select(sections, tags | 1L << LocalCopies.TAG);
    }

    private static int selectedBytes(byte[] edges, long tags) {
        int[] bytes = {0};
        Sections.forEach(edges, tags, (_, _, _, length) -> bytes[0] += length);
        return bytes[0];
    }
}
