package dev.tercet.ingest;

import dev.tercet.log.LogReader;
import dev.tercet.log.LogRecord;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane's retry table, and the second log that carries it past trimming and from owner to owner.
 *
 * <p>That log only repeats what the lane's own log has confirmed, two seconds later and off the path of any
 * acknowledgement. A record's mark says that every receipt through that epoch is in it or before it. So a new owner
 * reads the receipts, then the lane's log from that mark on, and the lane is never trimmed past the mark.
 *
 * <pre>
 * record = version (1 byte) | (id (16) | content hash (8) | epoch (8))*
 * </pre>
 */
final class Receipts {
    private static final Logger LOG = LoggerFactory.getLogger(Receipts.class);
    private static final byte VERSION = 1;
    private static final int RECEIPT_BYTES = 32;
    private static final long RETRY_MILLIS = 200;
    private static final long BUSY_PERIOD_MILLIS = 2_000;
    private static final long IDLE_PERIOD_MILLIS = 5_000;

    static final ReplicatedLog.Rolling ROLLING = new ReplicatedLog.Rolling(1_800_000, 8 << 20);

    private final Scheduler scheduler;
    private final ReplicatedLog log;
    private final RetryTable table;
    private final Counters counters;
    private final Consumer<List<String>> waitingFor;
    private long lostThrough = ReplicatedLog.NO_MARK;
    private long firstUnsaved;
    private long savedThrough = ReplicatedLog.NO_MARK;
    private long savedMillis;

    /**
     * Reads all receipts, waiting for as long as some cannot be read but may still exist.
     *
     * @param waitingFor is told which absent nodes the reading waits for, and when there are none
     */
    Receipts(Platform platform, ReplicatedLog log, Consumer<List<String>> waitingFor) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.waitingFor = waitingFor;
        this.table = new RetryTable(platform.tuning().ingest().maxReceipts);
        this.log = log;
        readAll(log.read(ReplicatedLog.NO_MARK), record -> {
            decode(record.bytes()).forEach(this::add);
            savedThrough = record.mark();
        });
        firstUnsaved = table.end();
        savedMillis = scheduler.monotonicMillis();
    }

    /** Adds what the lane's last owner had not copied yet. No batch with a producer may be appended meanwhile. */
    void catchUpWith(ReplicatedLog lane) {
        if (lane.trimmedMark() >= savedThrough && lane.trimmedMark() != ReplicatedLog.NO_MARK) {
            // A whole ownership has come and gone between this node's two takeovers, so this append will be fenced.
            scheduler.await(log.append(log.mark(), encode(List.of())));
            noteLoss(lane.trimmedMark());
        }
        readAll(lane.read(savedThrough), record -> {
            if (!StoredBatch.isSeal(record)) {
                add(StoredBatch.decode(record.bytes()), StoredBatch.epochOf(record));
            }
        });
    }

    RetryTable.Receipt find(BatchId id) {
        return table.find(id);
    }

    void add(StoredBatch batch, long epoch) {
        if (batch.id() != null) {
            add(new RetryTable.Receipt(batch.id(), batch.contentHash(), epoch));
        }
    }

    /** Fails if the batch's producer has used up its share of the table. */
    void checkRoomFor(BatchId id) {
        if (!table.hasRoomFor(id)) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL,
                    "this producer has no room for another receipt: of the " + table.size()
                            + " batches that its lane remembers from the last two hours, it sent "
                            + table.sizeOfProducer(id) + "; send fewer and larger batches, or leave out the producer");
        }
    }

    /** False while a batch without a receipt may have been saved nonetheless. */
    boolean isComplete() {
        return lostThrough == ReplicatedLog.NO_MARK;
    }

    boolean isRedundant() {
        return log.isRedundant();
    }

    long savedThrough() {
        return savedThrough;
    }

    /** @param sealed an epoch through which every receipt has been added */
    void saveIfDue(long sealed) {
        if (log.isClosed()) {
            throw new TercetException(ErrorCode.FENCED, "another node has taken its receipts over");
        }
        long periodMillis = firstUnsaved < table.end() ? BUSY_PERIOD_MILLIS : IDLE_PERIOD_MILLIS;
        if (sealed >= log.mark() && scheduler.monotonicMillis() - savedMillis >= periodMillis) {
            byte[] record = encode(table.since(firstUnsaved));
            firstUnsaved = table.end();
            savedMillis = scheduler.monotonicMillis();
            savedThrough = scheduler.await(log.append(sealed, record)).mark();
        }
    }

    void forgetBelow(long epoch) {
        table.forgetBelow(epoch);
        if (epoch > lostThrough + 1) {
            lostThrough = ReplicatedLog.NO_MARK;
        }
        // A receipt can be one epoch ahead of its record's mark, and the last record is needed for its mark.
        log.trimBelow(Math.min(epoch - 1, savedThrough));
    }

    private void add(RetryTable.Receipt receipt) {
        if (!receipt.equals(table.find(receipt.id()))) {
            table.add(receipt);
        }
    }

    private void readAll(LogReader reader, Consumer<LogRecord> consumer) {
        while (true) {
            LogRecord record;
            try {
                record = reader.next();
            } catch (TercetException unreadable) {
                if (unreadable.code() == ErrorCode.NOT_FOUND) {
                    noteLoss(reader.skipSegment());
                }
                waitingFor.accept(reader.absentNodes());
                scheduler.sleep(RETRY_MILLIS);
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
                "Both copies of some receipts up to epoch {} are lost. Resends of those batches get new stamps.",
                throughMark);
    }

    static byte[] encode(List<RetryTable.Receipt> receipts) {
        ByteBuffer out =
                ByteBuffer.allocate(1 + RECEIPT_BYTES * receipts.size()).put(VERSION);
        for (RetryTable.Receipt receipt : receipts) {
            out.putLong(receipt.id().producer())
                    .putLong(receipt.id().batch())
                    .putLong(receipt.contentHash())
                    .putLong(receipt.epoch());
        }
        return out.array();
    }

    static List<RetryTable.Receipt> decode(byte[] record) {
        ByteBuffer in = ByteBuffer.wrap(record);
        if (record.length % RECEIPT_BYTES != 1 || in.get() != VERSION) {
            throw new TercetException(ErrorCode.CORRUPT, "not a list of receipts of version " + VERSION);
        }
        List<RetryTable.Receipt> receipts = new ArrayList<>();
        while (in.hasRemaining()) {
            receipts.add(new RetryTable.Receipt(new BatchId(in.getLong(), in.getLong()), in.getLong(), in.getLong()));
        }
        return receipts;
    }
}
