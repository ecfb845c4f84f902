package dev.tercet.ingest;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.LogReader;
import dev.tercet.log.LogRecord;
import dev.tercet.log.Loss;
import dev.tercet.log.ReadableLog;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves a lane's sealed epochs: the recent ones from memory, older ones from its ledgers. */
final class LaneFeed implements FeedSource {
    /** A reference to a smaller piece would be no smaller than the piece. */
    private static final int MIN_REFERRED_BYTES = 128;

    /** A reader's place in the ledgers, with what was read ahead for it. It is found again by its epoch. */
    private record Replay(LogReader reader, SealedEpochs epochs, long usedMillis) {}

    /**
     * Why the reader at the cursor {@code after} could not be served.
     *
     * @param through the last epoch that is affected
     * @param segment 0 if the loss has been accepted
     */
    record Missing(long after, long through, long segment, List<String> nodes, long atMillis) {}

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long heartbeatMillis;
    private final long cachedEpochs;
    private final IntFunction<List<String>> liveNodes;
    private final ReadableLog log;
    private final SealedEpochs recent;
    private final Signal grown;
    private final Deque<Replay> replays = new ArrayDeque<>();
    private final Optional<Loss> readLoss;
    private @Nullable Missing missing;
    private boolean isClosed;

    /** @param liveNodes by site */
    LaneFeed(Platform platform, long cachedEpochs, IntFunction<List<String>> liveNodes, ReadableLog log) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.heartbeatMillis = platform.tuning().feed().heartbeatMillis;
        this.cachedEpochs = cachedEpochs;
        this.liveNodes = liveNodes;
        this.log = log;
        this.grown = new Signal(scheduler);
        readLoss = log.losses().stream().filter(Loss::wasRead).max(Comparator.comparingLong(Loss::after));
        // The last leader may have stamped batches into the epoch that it left open.
        recent = new SealedEpochs(log.mark() + 1, log.mark());
    }

    long sealed() {
        return recent.sealed();
    }

    /** Sends the readers away as soon as they have all that is sealed. */
    void close() {
        isClosed = true;
        grown.fire();
    }

    /** No epoch through this one is served, since some were read before they were lost. */
    private long floor() {
        return readLoss.map(Loss::after).orElse(ReplicatedLog.NO_MARK);
    }

    /** The lost records that a reader has lately asked for, if any. */
    Optional<Missing> missing() {
        return Optional.ofNullable(missing)
                .filter(last -> scheduler.monotonicMillis() - last.atMillis < tuning.replayIdleMillis);
    }

    /** @param edges empty for a seal */
    void confirmed(LogRecord record, byte[] edges) {
        recent.seal(record.mark());
        recent.add(StoredBatch.epochOf(record), edges, record.place());
        recent.dropThrough(record.mark() - cachedEpochs);
        recent.shrink(tuning.feedCacheBytes);
        replays.removeIf(replay -> scheduler.monotonicMillis() - replay.usedMillis > tuning.replayIdleMillis);
        grown.fire();
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        if (after < floor()) {
            if (missing().filter(last -> last.segment != 0).isEmpty()) {
                missing = new Missing(after, floor(), 0, readLoss.orElseThrow().nodes(), scheduler.monotonicMillis());
            }
            throw new TercetException(ErrorCode.TRIMMED, "the lane has lost records through epoch " + floor());
        }
        if (!grown.await(() -> sealed() > after || isClosed, heartbeatMillis)) {
            return Chunk.empty(after);
        }
        if (sealed() <= after) {
            throw new TercetException(ErrorCode.NOT_READY, "the lane has gone to another node");
        }
        Function<List<SealedEpochs.Piece>, byte[]> toPayload = pieces -> payload(pieces, tags, referencesFor);
        return after >= recent.start() ? recent.chunk(after, tuning.chunkBytes, toPayload) : replay(after, toPayload);
    }

    @Override
    public long emptyEpochs(long through) {
        return recent.emptyEpochs(through);
    }

    private Chunk replay(long after, Function<List<SealedEpochs.Piece>, byte[]> toPayload) {
        if (after <= log.trimmedMark()) {
            throw new TercetException(
                    ErrorCode.TRIMMED, "the lane is trimmed through epoch " + (log.trimmedMark() + 1));
        }
        Replay replay = replays.stream()
                .filter(candidate -> candidate.epochs.start() == after)
                .findFirst()
                .orElseGet(() -> new Replay(log.read(after), new SealedEpochs(after, after), 0));
        replays.remove(replay);
        try {
            fill(replay);
        } catch (TercetException unreadable) {
            // What is whole before a lost record is served, so that every duty gets as far as any other can have.
            if (unreadable.code() != ErrorCode.NOT_FOUND || replay.epochs.sealed() == after) {
                throw refusal(after, replay.reader, unreadable);
            }
        }
        if (missing != null && missing.after == after) {
            missing = null;
        }
        Chunk chunk = replay.epochs.chunk(after, tuning.chunkBytes, toPayload);
        replay.epochs.dropThrough(chunk.through());
        replays.addFirst(new Replay(replay.reader, replay.epochs, scheduler.monotonicMillis()));
        if (replays.size() > tuning.maxReplays) {
            replays.removeLast();
        }
        return chunk;
    }

    private TercetException refusal(long after, LogReader reader, TercetException unreadable) {
        if (unreadable.code() == ErrorCode.NOT_FOUND) {
            missing = new Missing(
                    after,
                    reader.segmentMark() + 1,
                    reader.segmentNumber(),
                    reader.nodes(),
                    scheduler.monotonicMillis());
        }
        // TRIMMED may only mean that this replay is out of date. The next call finds out if the epochs are gone.
        return new TercetException(ErrorCode.NOT_READY, unreadable.getMessage());
    }

    private void fill(Replay replay) {
        SealedEpochs epochs = replay.epochs;
        long deadlineMillis = scheduler.monotonicMillis() + heartbeatMillis;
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
                && (epochs.bytes() < tuning.chunkBytes || epochs.sealed() == epochs.start()));
    }

    /** Sends references instead of edges to the site that already has them on one of its bookies. */
    private byte[] payload(List<SealedEpochs.Piece> pieces, long tags, int referencesFor) {
        List<String> nodesThere = referencesFor == NO_SITE ? List.of() : liveNodes.apply(referencesFor);
        List<byte[]> sections = new ArrayList<>();
        for (SealedEpochs.Piece piece : pieces) {
            sections.add(Optional.ofNullable(piece.place())
                    .flatMap(place -> place.nodes().stream()
                            .filter(nodesThere::contains)
                            .findFirst()
                            .filter(_ -> selectedBytes(piece.edges(), tags) >= MIN_REFERRED_BYTES)
                            .map(holder -> LocalCopies.reference(place, holder)))
                    .orElse(piece.edges()));
        }
        return Sections.select(sections, tags | 1L << LocalCopies.TAG);
    }

    private static int selectedBytes(byte[] edges, long tags) {
        int[] bytes = {0};
        Sections.forEach(edges, tags, (_, _, _, length) -> bytes[0] += length);
        return bytes[0];
    }
}
