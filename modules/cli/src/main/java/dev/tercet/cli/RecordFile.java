package dev.tercet.cli;

import dev.tercet.client.CsvLine;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;

/** Reads records from a file or standard input, gzipped or not, in bounded memory. */
final class RecordFile {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int RECORD_BYTES = 2 * Long.BYTES;

    enum Format {
        CSV,
        /** Pairs of little-endian 64-bit integers. */
        BINARY
    }

    interface Sink {
        void add(long first, long second);
    }

    private RecordFile() {}

    /** @param format null to go by the name */
    static void read(String name, Format format, Sink sink) throws IOException {
        boolean binary = format == null ? name.matches(".*\\.bin(\\.gz)?") : format == Format.BINARY;
        String label = name.equals("-") ? "standard input" : name;
        try (InputStream raw = new BufferedInputStream(
                name.equals("-") ? System.in : Files.newInputStream(Path.of(name)), BUFFER_BYTES)) {
            // A binary file may begin with any bytes, so only its name can say that it is gzipped.
            boolean gzipped = name.endsWith(".gz") || !binary && startsLikeGzip(raw);
            InputStream in =
                    gzipped ? new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES), BUFFER_BYTES) : raw;
            if (binary) {
                readBinary(in, label, sink);
            } else {
                readCsv(in, label, sink);
            }
        }
    }

    private static boolean startsLikeGzip(InputStream in) throws IOException {
        in.mark(2);
        int magic = in.read() | in.read() << 8;
        in.reset();
        return magic == GZIPInputStream.GZIP_MAGIC;
    }

    private static void readCsv(InputStream in, String label, Sink sink) throws IOException {
        BufferedReader lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.ISO_8859_1), BUFFER_BYTES);
        long number = 1;
        for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
            Edges record = new Edges(1);
            try {
                CsvLine.parse(line, record);
            } catch (TercetException e) {
                throw new TercetException(e.code(), label + ", line " + number + ": " + e.getMessage());
            }
            if (record.size() > 0) {
                sink.add(record.first(0), record.second(0));
            }
        }
    }

    private static void readBinary(InputStream in, String label, Sink sink) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        long number = 1;
        for (int read; (read = in.readNBytes(record.array(), 0, RECORD_BYTES)) > 0; number++) {
            long first = record.getLong(0);
            long second = record.getLong(Long.BYTES);
            if (read < RECORD_BYTES || !Numbers.isValid(first) || !Numbers.isValid(second)) {
                throw new TercetException(
                        ErrorCode.BAD_RECORD,
                        label + ", record " + number + " is not two numbers from 1 to " + Numbers.MAX);
            }
            sink.add(first, second);
        }
    }
}
