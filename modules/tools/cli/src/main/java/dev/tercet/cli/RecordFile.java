package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.BinaryRecords;
import dev.tercet.api.CsvRecords;
import dev.tercet.api.RecordSink;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads records from a file or standard input, gzipped or not, in bounded memory. */
final class RecordFile {
    private static final int BUFFER_BYTES = 1 << 16;

    enum Format {
        CSV,
        /** Pairs of little-endian 64-bit integers. */
        BINARY
    }

    private RecordFile() {}

    /** @param format null to go by the name */
    static void read(String name, @Nullable Format format, RecordSink sink) throws IOException {
        boolean binary = format == null ? name.matches(".*\\.bin(\\.gz)?") : format == Format.BINARY;
        String label = name.equals("-") ? "standard input" : name;
        try (InputStream raw = new BufferedInputStream(
                name.equals("-") ? System.in : Files.newInputStream(Path.of(name)), BUFFER_BYTES)) {
            // A binary file may begin with any bytes, so only its name can say that it is gzipped.
            boolean gzipped = name.endsWith(".gz") || !binary && startsLikeGzip(raw);
            InputStream in =
                    gzipped ? new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES), BUFFER_BYTES) : raw;
            if (binary) {
                BinaryRecords.read(in, sink);
            } else {
                CsvRecords.read(in, sink);
            }
        } catch (BadRecord e) {
            throw new TercetException(ErrorCode.BAD_RECORD, label + ", " + e.getMessage());
        }
    }

    private static boolean startsLikeGzip(InputStream in) throws IOException {
        in.mark(2);
        int magic = in.read() | in.read() << 8;
        in.reset();
        return magic == GZIPInputStream.GZIP_MAGIC;
    }
}
