package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.log.LogRecord;
import dev.tercet.model.Dates;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.Sections;
import dev.tercet.model.SmallHeap;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch as one record of a lane's log. The record's mark is the epoch before the batch's own, because stamping into
 * an epoch seals all earlier ones. A record without bytes is only a seal.
 *
 * <pre>
 * record = version (1 byte) | named (1) | id (16) | content hash (8) | records (4) | sequence (8)
 *        | edges or erasures, as Sections
 * </pre>
 *
 * <p>Version 1 has no sequence, and is still written for batches that need none.
 *
 * @param id null for a batch without a producer
 * @param records how many were sent, loops and repeats included
 * @param sender see {@link BatchId#senderOf}. Only the batch's receipt stores it
 */
record StoredBatch(@Nullable BatchId id, long sequence, long contentHash, int records, byte[] bytes, char sender) {
    static final byte[] SEAL = {};
    private static final byte VERSION = 2;
    private static final byte WITHOUT_SEQUENCE = 1;
    private static final int HEADER_BYTES = 30;

    static StoredBatch encode(Ingest.Batch batch, EdgeCodec codec, long seed) {
        BatchId id = batch.producer() == null ? null : BatchId.of(batch.producer(), batch.sequence());
        long contentHash = id == null ? 0 : hash(batch.records(), seed);
        long sequence = id == null ? BatchId.NO_SEQUENCE : batch.sequence();
        int date = Dates.of(batch.calledAt());
        return of(
                        id,
                        sequence,
                        contentHash,
                        batch.records().size(),
                        codec.encode(batch.records(), batch.isBackfill() ? date : Dates.live(date)))
                .from(BatchId.senderOf(batch.token()));
    }

    private static StoredBatch of(@Nullable BatchId id, long sequence, long contentHash, int records, byte[] edges) {
        byte version = sequence == BatchId.NO_SEQUENCE ? WITHOUT_SEQUENCE : VERSION;
        ByteBuffer out =
                ByteBuffer.allocate(headerBytes(version) + edges.length).put(version);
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
        return of(
                        id,
                        sequence,
                        contentHash,
                        records,
                        Sections.select(List.of(edges(), SmallHeap.section()), Sections.ALL))
                .from(sender);
    }

    StoredBatch from(char knownSender) {
        return new StoredBatch(id, sequence, contentHash, records, bytes, knownSender);
    }

    static StoredBatch decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        byte version = in.hasRemaining() ? in.get() : 0;
        if (version < WITHOUT_SEQUENCE || version > VERSION || bytes.length < headerBytes(version)) {
            throw new TercetException(ErrorCode.CORRUPT, "not a batch of a version up to " + VERSION);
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
        return Arrays.copyOfRange(bytes, headerBytes(bytes[0]), bytes.length);
    }

    private static int headerBytes(byte version) {
        return HEADER_BYTES + (version == VERSION ? Long.BYTES : 0);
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
