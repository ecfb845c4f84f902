package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.BinaryRecords;
import dev.tercet.api.RecordSink;
import dev.tercet.reading.Ids;
import dev.tercet.reading.Lines;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SubscriberReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one file or of standard input, whatever its format, in bounded memory.
 *
 * @param format null to go by the name and the content
 * @param bytesRead is told how much more of the file has been read, before decompression
 */
record RecordFile(InputFile file, @Nullable Format format, Layout layout, LongConsumer bytesRead) {
    /** The halves of a hundred million random ids share a hundredth of their values by chance. */
    private static final double SHARED_BY_HALVES = 0.1;

    enum Format {
        CSV,
        /** Pairs of little-endian 64-bit integers. */
        BINARY
    }

    /** Reads pairs of any ids, and stops at the first bad one. */
    static void read(String name, @Nullable Format format, RecordSink sink) throws IOException {
        new RecordFile(new InputFile(name), format, Layout.PAIRS, _ -> {})
                .read(SubscriberReader.ANY_ID, () -> SubscriberReader.ANY_ID, sink, new Rejects(null, true));
    }

    boolean isBinary() {
        return format == null ? file.name().matches("(?i).*\\.bin(\\.gz)?") : format == Format.BINARY;
    }

    /**
     * @param inPairs reads the ids of bare pairs
     * @param inTable reads those of a file with columns
     */
    void read(Ids inPairs, Supplier<Ids> inTable, RecordSink sink, Rejects rejects) throws IOException {
        if (format == null && !isBinary() && file.isParquet()) {
            Records records = new Records(file, inTable.get(), layout.time(), sink);
            ParquetRows.read(file, layout, records, rejects, bytesRead);
            records.release();
            return;
        }
        // A count is shown only once the whole file has been read, so it need not wait for the checksum.
        try (InputStream raw = new BufferedInputStream(file.openRaw(bytesRead))) {
            boolean isChecked = file.isGzipped(raw, !isBinary());
            try (InputStream in = layout.isEdgeList()
                    ? file.decompress(raw, !isBinary())
                    : file.decompressChecked(raw, !isBinary())) {
                if (isBinary() && layout.isEdgeList()) {
                    readBinaryGraph(in, inPairs, sink);
                } else if (isBinary()) {
                    readBinary(in, inPairs, sink);
                } else {
                    Lines lines = new Lines(file, in);
                    Heading heading = Heading.read(file, layout, lines);
                    Records records =
                            new Records(file, heading.columns() == null ? inPairs : inTable.get(), layout.time(), sink);
                    new TextRows(file, layout, lines, heading, records, rejects).read(isChecked);
                    records.release();
                }
            }
        }
    }

    /** Read as 64 bits, a pair of 32-bit ids is one large id whose halves draw on the same values. */
    private void readBinaryGraph(InputStream in, Ids ids, RecordSink sink) throws IOException {
        ValueSketch upper = new ValueSketch();
        ValueSketch lower = new ValueSketch();
        long[] largeOverSmall = {0};
        readBinary(in, ids, (first, second) -> {
            largeOverSmall[0] += (first | second) >>> Integer.SIZE == 0 ? -1 : 1;
            upper.add((int) (first >>> Integer.SIZE));
            upper.add((int) (second >>> Integer.SIZE));
            lower.add((int) first);
            lower.add((int) second);
            sink.add(first, second);
        });
        if (largeOverSmall[0] > 0 && upper.likeness(lower) >= SHARED_BY_HALVES) {
            throw file.badRequest("seems to hold ids of 32 bits, and only pairs of 64-bit integers are read. Write it"
                    + " so, or as text");
        }
    }

    private void readBinary(InputStream in, Ids ids, RecordSink sink) throws IOException {
        long[] record = {1};
        try {
            BinaryRecords.read(in, (first, second) -> {
                try {
                    sink.add(ids.checked(first), ids.checked(second));
                } catch (Rejected e) {
                    throw new BadRecord(record[0], null, e.reason());
                }
                record[0]++;
            });
        } catch (BadRecord e) {
            throw file.badRecord(e.getMessage());
        }
    }
}
