package dev.tercet.ingest;

import dev.tercet.api.Offsets;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.log.LogReader;
import dev.tercet.log.LogRecord;
import dev.tercet.log.Loss;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane's {@link ReceiptTable} and {@link OffsetTable}, and the second log that keeps them beyond the trimming of the lane and across failovers.
 *
 * <p>That log only repeats what the lane's own log has confirmed, two seconds later, so no acknowledgement waits for
 * it. A record's mark says that every receipt through that epoch is in it or before it. A new leader therefore reads
 * the receipts, then the lane's log from that mark on; and the lane is never trimmed past the mark.
 *
 * <p>Receipts grow older only while the lane's own site is writing this log, since at other times no producer can ask
 * about them. Such a <i>pause</i> shows as a leap between two marks, so every later leader sees it too.
 *
 * <pre>
 * record = version (1 byte) | (id (16) | content hash (8) | sender (2) | epoch (6) | sequence (8))*
 *        | {@link ForgottenBatches}, and then {@link ForgottenRuns}, both written anew before each trimming
 *        | {@link OffsetRecords}: the offsets that have moved, and all of them before each trimming
 *        | nothing, which says that receipts through the record's mark are lost
 * </pre>
 *
 * <p>Version 2 had no sequence. Version 1 had no sender either, and zeros in its place.
 */
final class Receipts {
    private static final Logger LOG = LoggerFactory.getLogger(Receipts.class);
    private static final byte VERSION = 3;
    private static final int RECEIPT_BYTES = 40;
    private static final int EPOCH_BITS = 48;
    private static final int LISTED_AT_ONCE = 1 << 14;

    private record Pause(long from, long to) {}

    final OffsetTable offsets;
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long retryMillis;
    private final ReplicatedLog log;
    private final ReceiptTable table;
    private final ForgottenRuns forgotten;
    private final Counters counters;
    private final Consumer<List<String>> waitingFor;
    private final List<Loss> losses;
    private final Settings settings;
    private final List<Pause> pauses = new ArrayList<>();
    private final Map<String, TokenBucket> offsetBytesByOwner = new HashMap<>();
    private final long firstMark;
    private long lostThrough = ReplicatedLog.NO_MARK;
    private long trimmedBelow = ReplicatedLog.NO_MARK;
    private long forgottenBelow;
    private long firstUnsaved;
    private long savedThrough = ReplicatedLog.NO_MARK;
    private long savedMillis;

    /**
     * Reads all receipts, waiting for as long as some cannot be read but may still exist.
     *
     * @param waitingFor is told which absent nodes the reading waits for, and when there are none
     * @param losses the lane's. The receipts and offsets of those batches are void, so that resends of them are saved again.
     */
    Receipts(
            Platform platform,
            ClusterRecord cluster,
            ReplicatedLog log,
            Consumer<List<String>> waitingFor,
            List<Loss> losses) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.counters = platform.counters();
        this.waitingFor = waitingFor;
        this.table = new ReceiptTable(tuning.maxReceipts, scheduler.random().nextLong());
        this.forgotten = new ForgottenRuns(cluster.settings().lanesPerSite());
        this.offsets = new OffsetTable(tuning.maxOffsets, tuning.maxOffsetsOfAll);
        this.log = log;
        this.losses = losses;
        this.settings = cluster.settings();
        this.firstMark = Math.max(cluster.firstEpoch(), log.trimmedMark());
        lostThrough = losses.stream()
                .mapToLong(Loss::through)
                .filter(through -> through > log.trimmedMark())
                .reduce(lostThrough, Math::max);
        readAll(log, ReplicatedLog.NO_MARK, record -> {
            if (record.bytes().length == 0) {
                noteLoss(record.mark());
            } else if (record.bytes()[0] == ForgottenBatches.KIND) {
                forgotten.inexact.addAll(record.bytes());
            } else if (record.bytes()[0] == ForgottenRuns.KIND) {
                forgotten.replaceWith(record.bytes());
            } else if (OffsetRecords.isOne(record.bytes())) {
                OffsetRecords.decode(record.bytes()).stream()
                        .filter(kept -> !isLost(kept.epoch()))
                        .forEach(offsets::restore);
            } else {
                decode(record.bytes()).forEach(this::add);
            }
            advanceTo(record.mark());
        });
        firstUnsaved = table.end();
        savedMillis = scheduler.monotonicMillis();
    }

    /**
     * Adds what the lane's last leader had not copied yet. No batch with a producer may be appended meanwhile.
     *
     * @param found is shown each of those batches, with its epoch
     */
    void catchUpWith(ReplicatedLog lane, ObjLongConsumer<StoredBatch> found) {
        if (lane.trimmedMark() >= savedThrough && lane.trimmedMark() != ReplicatedLog.NO_MARK) {
            // Most likely another leader came and went between this node's takeovers of the two logs. If so, this
            // append is fenced, and the lane starts again. If it succeeds, the receipts really are lost, and the
            // record tells later leaders so.
            scheduler.await(log.append(Math.max(log.mark(), lane.trimmedMark()), new byte[0]));
            noteLoss(lane.trimmedMark());
        }
        readAll(lane, savedThrough, record -> {
            if (!StoredBatch.isSeal(record)) {
                StoredBatch batch = StoredBatch.decode(record.bytes());
                add(batch, StoredBatch.epochOf(record));
                found.accept(batch, StoredBatch.epochOf(record));
            }
        });
    }

    Optional<ReceiptTable.Receipt> find(BatchId id) {
        return Optional.ofNullable(table.find(id));
    }

    void add(StoredBatch batch, long epoch) {
        BatchId id = batch.id();
        Offsets.Advance advance = batch.advance();
        if (advance != null) {
            offsets.confirmed(advance, batch.contentHash(), epoch);
        } else if (id != null) {
            long sequence = batch.erasures().isEmpty() ? batch.sequence() : BatchId.OF_AN_ERASURE;
            add(new ReceiptTable.Receipt(id, batch.contentHash(), epoch, batch.sender(), sequence));
        }
    }

    /** Fails if the batch's producer or its token has used up its share of the table. */
    void checkRoomFor(BatchId id, char sender) {
        if (!table.hasRoomFor(id, sender)) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL,
                    "this producer has no room for another receipt: of the " + table.size()
                            + " batches that its lane remembers from the last two hours, it sent "
                            + table.sizeOfProducer(id, sender) + ", and its token " + table.sizeOfSender(sender)
                            + "; send fewer and larger batches, or leave out the producer");
        }
    }

    /** Fails if the batch's owner has used up its share of the table, or of this log. */
    void checkRoomFor(Offsets.Advance advance) {
        offsets.checkRoomFor(advance);
        TokenBucket bytes = offsetBytesByOwner.get(advance.owner());
        if (bytes != null && !bytes.hasTokens(scheduler.monotonicMillis())) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL,
                    "this token's name moves so many offsets that they would fill its lane's disks; move fewer or"
                            + " shorter ones, or less often");
        }
    }

    /** False while a batch without a receipt may have been saved nonetheless. */
    boolean isComplete() {
        return lostThrough == ReplicatedLog.NO_MARK;
    }

    /**
     * For a batch without a receipt: null if it never had one, and otherwise a stamp by which it would have been sent. It
     * is an hour after the last forgotten epoch, for a resend that a new process has taken for the first.
     *
     * @throws TercetException HISTORY_GONE if its receipt is known to have expired
     */
    @Nullable
    Long unlistedThrough(BatchId id, long sequence) {
        if (forgotten.includes(id.producer(), sequence)) {
            throw BatchLookup.forgotten();
        }
        if (!forgotten.mayInclude(id.producer(), sequence)) {
            return null;
        }
        long last = Math.max(forgottenBelow, log.trimmedMark() + 1);
        long epoch = last + tuning.keepReceiptsMillis / 2 / settings.epochMs();
        for (Pause pause : pauses) {
            if (pause.from < epoch && pause.to > last) {
                epoch += pause.to - Math.max(pause.from, last);
            }
        }
        return settings.stampOf(epoch);
    }

    /** All batches through a sealed epoch, and all forgotten ones. The lane goes on meanwhile. */
    BatchRuns listThrough(long epoch) {
        ForgottenRuns recent = new ForgottenRuns(settings.lanesPerSite());
        for (long from = table.oldest(), end = table.end(); from < end; from += LISTED_AT_ONCE) {
            List<ReceiptTable.Receipt> some = table.between(from, from + LISTED_AT_ONCE);
            scheduler.offload(() -> some.stream()
                    .filter(receipt -> receipt.epoch() <= epoch)
                    .forEach(receipt -> recent.add(receipt.id().producer(), receipt.sequence())));
        }
        BatchRuns list = new BatchRuns();
        recent.listIn(list);
        // These come last, since they include the receipts that have left the table meanwhile.
        forgotten.listIn(list);
        return list;
    }

    boolean isRedundant() {
        return log.isRedundantExceptForLosses();
    }

    long savedThrough() {
        return savedThrough;
    }

    /**
     * @param sealed an epoch through which every receipt has been added
     * @param isPaused whether look-ups go unanswered, because the lane's site is away
     */
    void saveIfDue(long sealed, boolean isPaused) {
        if (log.isClosed()) {
            throw new TercetException(ErrorCode.FENCED, "another node has taken its receipts over");
        }
        boolean hasNews = firstUnsaved < table.end() || offsets.hasUnsaved();
        long periodMillis = hasNews ? tuning.saveReceiptsMillis : tuning.idleReceiptsMillis;
        boolean isWanted = hasNews || !isPaused;
        if (isWanted && sealed >= log.mark() && scheduler.monotonicMillis() - savedMillis >= periodMillis) {
            byte[] record = encode(table.since(firstUnsaved));
            firstUnsaved = table.end();
            savedMillis = scheduler.monotonicMillis();
            offsets.takeUnsaved().forEach(this::saveMoved);
            advanceTo(scheduler.await(log.append(sealed, record)).mark());
        }
    }

    /** Forgets the receipts that producers have had two hours to ask about, before T. */
    void forgetOld(long watermark) {
        long end = Math.min(watermark, savedThrough);
        long epoch = end - tuning.keepReceiptsMillis / settings.epochMs();
        for (Pause pause : pauses.reversed()) {
            if (pause.to > epoch && pause.from < end) {
                epoch -= Math.min(pause.to, end) - pause.from;
            }
        }
        forgetBelow(Math.max(epoch, end - tuning.maxReceiptAgeMillis / settings.epochMs()));
    }

    private void advanceTo(long mark) {
        long previous = Math.max(savedThrough, firstMark);
        if (mark - previous > tuning.receiptsPauseMillis / settings.epochMs()) {
            pauses.add(new Pause(previous, mark));
        }
        savedThrough = mark;
    }

    private void forgetBelow(long epoch) {
        pauses.removeIf(pause -> pause.to < epoch);
        table.forgetBelow(epoch, forgotten);
        forgottenBelow = Math.max(forgottenBelow, epoch);
        if (epoch > lostThrough + 1) {
            lostThrough = ReplicatedLog.NO_MARK;
        }
        // A receipt can be one epoch ahead of its record's mark, and the last record is needed for its mark.
        trimBelow(Math.min(epoch - 1, savedThrough));
    }

    /** The next leader must know the offsets and what has been forgotten, so those are saved before older records leave the log. */
    private void trimBelow(long mark) {
        if (!forgotten.isEmpty() || !offsets.isEmpty()) {
            if (mark - trimmedBelow < tuning.trimReceiptsMillis / settings.epochMs()) {
                return;
            }
            appendAll(List.of(forgotten.inexact.encode(), forgotten.encode()));
            offsets.forgetContentsBelow(mark);
            offsets.all().forEach(this::save);
        }
        trimmedBelow = mark;
        log.trimBelow(mark);
    }

    private void saveMoved(List<OffsetTable.Kept> ofOneOwner) {
        long bytes = save(ofOneOwner);
        String owner = ofOneOwner.getFirst().owner();
        if (owner != null) {
            offsetBytesByOwner
                    .computeIfAbsent(owner, _ -> new TokenBucket(tuning.trimReceiptsMillis, tuning.trimReceiptsMillis))
                    .take(scheduler.monotonicMillis(), bytes, tuning.offsetBytesPerS);
        }
    }

    /** Returns their bytes. */
    private long save(List<OffsetTable.Kept> ofOneOwner) {
        List<byte[]> records = scheduler.offload(() -> OffsetRecords.encode(ofOneOwner));
        appendAll(records);
        return records.stream().mapToLong(record -> record.length).sum();
    }

    /** They keep the log's mark, since they do not complete any further epoch. */
    private void appendAll(List<byte[]> records) {
        records.forEach(record -> scheduler.await(log.append(log.mark(), record)));
    }

    private void add(ReceiptTable.Receipt receipt) {
        if (isLost(receipt.epoch())) {
            return;
        }
        // The same batch may be found again in the lane's own log, which does not say who sent it.
        ReceiptTable.Receipt known = table.find(receipt.id());
        if (known == null || known.epoch() != receipt.epoch() || known.contentHash() != receipt.contentHash()) {
            table.add(receipt);
        }
    }

    private boolean isLost(long epoch) {
        return losses.stream().anyMatch(loss -> epoch > loss.after() && epoch <= loss.through());
    }

    private void readAll(ReplicatedLog source, long fromMark, Consumer<LogRecord> consumer) {
        LogReader reader = source.read(fromMark);
        while (true) {
            LogRecord record;
            try {
                record = reader.next();
            } catch (TercetException unreadable) {
                if (unreadable.code() == ErrorCode.NOT_FOUND) {
                    // A later writer may have moved the segment, and deleted the ledger that this one knows.
                    source.confirmWriter();
                    noteLoss(reader.skipSegment());
                }
                waitingFor.accept(reader.absentNodes());
                scheduler.sleep(retryMillis);
                continue;
            }
            waitingFor.accept(List.of());
            if (record == null) {
                return;
            }
            consumer.accept(record);
        }
    }

    /** No wait brings them back, and a batch that is saved twice changes no count, so the lane goes on. */
    private void noteLoss(long throughMark) {
        lostThrough = Math.max(lostThrough, throughMark);
        counters.increment(Counter.RECEIPT_GAPS);
        LOG.error(
                "All copies of some receipts up to epoch {} are lost. Resends of those batches get new stamps.",
                throughMark);
    }

    static byte[] encode(List<ReceiptTable.Receipt> receipts) {
        ByteBuffer out =
                ByteBuffer.allocate(1 + RECEIPT_BYTES * receipts.size()).put(VERSION);
        for (ReceiptTable.Receipt receipt : receipts) {
            out.putLong(receipt.id().producer())
                    .putLong(receipt.id().batch())
                    .putLong(receipt.contentHash())
                    .putLong((long) receipt.sender() << EPOCH_BITS | receipt.epoch())
                    .putLong(receipt.sequence());
        }
        return out.array();
    }

    static List<ReceiptTable.Receipt> decode(byte[] record) {
        ByteBuffer in = ByteBuffer.wrap(record);
        byte version = in.hasRemaining() ? in.get() : 0;
        int receiptBytes = version == VERSION ? RECEIPT_BYTES : RECEIPT_BYTES - Long.BYTES;
        if (version < 1 || version > VERSION || in.remaining() % receiptBytes != 0) {
            throw new TercetException(ErrorCode.CORRUPT, "not a list of receipts of a version up to " + VERSION);
        }
        List<ReceiptTable.Receipt> receipts = new ArrayList<>();
        while (in.hasRemaining()) {
            BatchId id = new BatchId(in.getLong(), in.getLong());
            long contentHash = in.getLong();
            long senderAndEpoch = in.getLong();
            receipts.add(new ReceiptTable.Receipt(
                    id,
                    contentHash,
                    senderAndEpoch & (1L << EPOCH_BITS) - 1,
                    (char) (senderAndEpoch >>> EPOCH_BITS),
                    version == VERSION ? in.getLong() : BatchId.NO_SEQUENCE));
        }
        return receipts;
    }
}
