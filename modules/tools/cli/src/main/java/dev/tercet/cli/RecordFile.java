package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.BinaryRecords;
import dev.tercet.api.CsvRecords;
import dev.tercet.api.RecordSink;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads records from a file or standard input, gzipped or not, in bounded memory. */
final class RecordFile {
    enum Format {
        CSV,
        /** Pairs of little-endian 64-bit integers. */
        BINARY
    }

    private RecordFile() {}

    /** @param format null to go by the name */
    static void read(String name, @Nullable Format format, RecordSink sink) throws IOException {
        InputFile file = new InputFile(name);
        boolean binary = isBinary(file, format);
        try (InputStream raw = file.openRaw();
                InputStream in = file.decompress(raw, !binary)) {
            read(file, in, binary, sink);
        }
    }

    static boolean isBinary(InputFile file, @Nullable Format format) {
        return format == null ? file.name().matches(".*\\.bin(\\.gz)?") : format == Format.BINARY;
    }

    /** @param in already decompressed */
    static void read(InputFile file, InputStream in, boolean binary, RecordSink sink) throws IOException {
        try {
            if (binary) {
                BinaryRecords.read(in, sink);
            } else {
                CsvRecords.read(in, sink);
            }
        } catch (BadRecord e) {
            throw file.badRecord(e.getMessage());
        }
    }
}
