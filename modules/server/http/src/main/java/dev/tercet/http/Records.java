package dev.tercet.http;

import dev.tercet.api.BinaryRecords;
import dev.tercet.api.Ingest;
import dev.tercet.api.RecordSink;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A batch being read. Memory is claimed as records arrive, so a client cannot hold any by announcing a large body. */
final class Records implements RecordSink {
    private static final int FIRST_CAPACITY = 1_024;

    private final LongConsumer claimBytes;
    private long[] ends = {};
    private int size;

    /** @param claimBytes throws if there is no room */
    Records(LongConsumer claimBytes) {
        this.claimBytes = claimBytes;
    }

    static TercetException tooMany() {
        return new TercetException(ErrorCode.TOO_LARGE, "a batch holds at most " + Ingest.MAX_RECORDS + " records");
    }

    @Override
    public void add(long first, long second) {
        if (2 * size == ends.length) {
            grow();
        }
        ends[2 * size] = first;
        ends[2 * size + 1] = second;
        size++;
    }

    /** The number of the record being read, counted from 1. */
    int next() {
        return size + 1;
    }

    Edges toEdges() {
        return Edges.wrap(ends, size);
    }

    private void grow() {
        if (size == Ingest.MAX_RECORDS) {
            throw tooMany();
        }
        int capacity = Math.clamp(2L * size, FIRST_CAPACITY, Ingest.MAX_RECORDS);
        claimBytes.accept((long) BinaryRecords.RECORD_BYTES * (capacity - size));
        ends = Arrays.copyOf(ends, 2 * capacity);
    }
}
