package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.log.LogRecord;
import dev.tercet.model.Dates;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.Sections;
import dev.tercet.model.SmallHeap;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch as one record of a lane's log. The record's mark is the epoch before the batch's own, because stamping into
 * an epoch seals all earlier ones. A record without bytes is only a seal.
 *
 * <pre>
 * record = version (1 byte) | named (1) | id (16) | content hash (8) | records (4) | sequence (8)
 *        | edges or erasures, as Sections
 *        or
 *          version 3 (1 byte) | zeros (17) | content hash (8) | records (4)
 *        | length (4) | an {@link Offsets.Advance}, as JSON | edges
 * </pre>
 *
 * <p>Version 1 has no sequence, and is still written for batches that need none. Version 3 is for those that move offsets.
 * In format 11 those have no owner, and zeros for a hash.
 *
 * @param id null for a batch without a producer
 * @param records how many were sent, loops and repeats included
 * @param sender see {@link BatchId#senderOf}. Only the batch's receipt stores it
 */
record StoredBatch(@Nullable BatchId id, long sequence, long contentHash, int records, byte[] bytes, char sender) {
    static final byte[] SEAL = {};
    private static final byte MOVING_OFFSETS = 3;
    private static final byte VERSION = 2;
    private static final byte WITHOUT_SEQUENCE = 1;
    private static final int HEADER_BYTES = 30;

    static StoredBatch encode(Ingest.Batch batch, EdgeCodec codec, long seed) {
        BatchId id = batch.producer() == null ? null : BatchId.of(batch.producer(), batch.sequence());
        Offsets.Advance advance = batch.advance();
        long contentHash = id != null || (advance != null && advance.owner() != null) ? hash(batch.records(), seed) : 0;
        long sequence = id == null ? BatchId.NO_SEQUENCE : batch.sequence();
        Offsets.Head head = batch.head();
        List<byte[]> sections = new ArrayList<>();
        (head == null ? Map.of(batch.calledAt(), batch.records()) : head.byTime(batch.records(), batch.calledAt()))
                .forEach((calledAt, records) -> {
                    int date = Dates.of(calledAt);
                    sections.add(codec.encode(records, batch.isBackfill() ? date : Dates.live(date)));
                });
        byte[] edges = Sections.select(sections, Sections.ALL);
        int records = batch.records().size();
        return (advance == null
                        ? of(id, sequence, contentHash, records, edges)
                        : moving(advance, contentHash, records, edges))
                .from(BatchId.senderOf(batch.token()));
    }

    private static StoredBatch moving(Offsets.Advance advance, long contentHash, int records, byte[] edges) {
        byte[] json = Json.write(advance);
        return decode(ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES + json.length + edges.length)
                .put(MOVING_OFFSETS)
                .position(HEADER_BYTES - Integer.BYTES - Long.BYTES)
                .putLong(contentHash)
                .putInt(records)
                .putInt(json.length)
                .put(json)
                .put(edges)
                .array());
    }

    private static StoredBatch of(@Nullable BatchId id, long sequence, long contentHash, int records, byte[] edges) {
        byte version = sequence == BatchId.NO_SEQUENCE ? WITHOUT_SEQUENCE : VERSION;
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + (version == VERSION ? Long.BYTES : 0) + edges.length)
                .put(version);
        out.put((byte) (id == null ? 0 : 1))
                .putLong(id == null ? 0 : id.producer())
                .putLong(id == null ? 0 : id.batch());
        out.putLong(contentHash).putInt(records);
        if (version == VERSION) {
            out.putLong(sequence);
        }
        return new StoredBatch(
                id, sequence, contentHash, records, out.put(edges).array(), (char) 0);
    }

    static StoredBatch of(BatchId id, List<Erasure> erasures, long seed) {
        byte[] section = Erasure.encode(erasures);
        Edges content = new Edges(erasures.size());
        erasures.forEach(erasure -> content.add(erasure.number(), -erasure.steps()));
        return of(id, BatchId.NO_SEQUENCE, hash(content, seed), 0, section);
    }

    StoredBatch withSmallHeap() {
        byte[] section = SmallHeap.section();
        byte[] marked = ByteBuffer.allocate(bytes.length + section.length)
                .put(bytes)
                .put(section)
                .array();
        return new StoredBatch(id, sequence, contentHash, records, marked, sender);
    }

    StoredBatch from(char knownSender) {
        return new StoredBatch(id, sequence, contentHash, records, bytes, knownSender);
    }

    static StoredBatch decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        byte version = in.hasRemaining() ? in.get() : 0;
        if (version < WITHOUT_SEQUENCE || version > MOVING_OFFSETS || bytes.length < headerBytes(bytes)) {
            throw new TercetException(ErrorCode.CORRUPT, "not a batch of a version up to " + MOVING_OFFSETS);
        }
        boolean named = in.get() != 0;
        BatchId id = new BatchId(in.getLong(), in.getLong());
        long contentHash = in.getLong();
        int records = in.getInt();
        long sequence = version == VERSION ? in.getLong() : BatchId.NO_SEQUENCE;
        return new StoredBatch(named ? id : null, sequence, contentHash, records, bytes, (char) 0);
    }

    static boolean isSeal(LogRecord record) {
        return record.bytes().length == 0;
    }

    static long epochOf(LogRecord batch) {
        return batch.mark() + 1;
    }

    List<Erasure> erasures() {
        return records == 0 ? Erasure.decode(edges()) : List.of();
    }

    byte[] edges() {
        return Arrays.copyOfRange(bytes, headerBytes(bytes), bytes.length);
    }

    /** Null unless it moves offsets. It is parsed anew at each call. */
    Offsets.@Nullable Advance advance() {
        return bytes[0] == MOVING_OFFSETS
                ? Json.read(
                        Arrays.copyOfRange(bytes, HEADER_BYTES + Integer.BYTES, headerBytes(bytes)),
                        Offsets.Advance.class)
                : null;
    }

    /** Whether its lane would recognise it, if it were sent again. */
    boolean isRecognisable() {
        return id != null || bytes[0] == MOVING_OFFSETS;
    }

    private static int headerBytes(byte[] record) {
        if (record[0] != MOVING_OFFSETS) {
            return HEADER_BYTES + (record[0] == VERSION ? Long.BYTES : 0);
        }
        int fixed = HEADER_BYTES + Integer.BYTES;
        return record.length < fixed
                ? fixed
                : fixed + Math.clamp(ByteBuffer.wrap(record).getInt(HEADER_BYTES), 0, record.length);
    }

    /** Hashes the records as they were sent, so another order or direction counts as other content. */
    private static long hash(Edges records, long seed) {
        long firsts = records.size();
        long seconds = seed;
        for (int i = 0; i < records.size(); i++) {
            firsts = Numbers.hash(firsts + records.first(i), seed);
            seconds = Numbers.hash(seconds + records.second(i), ~seed);
        }
        return Numbers.hash(firsts, seconds);
    }
}
