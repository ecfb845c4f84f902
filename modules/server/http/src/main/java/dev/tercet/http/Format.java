package dev.tercet.http;

import dev.tercet.api.BadRecord;
import dev.tercet.api.BinaryRecords;
import dev.tercet.api.CsvRecords;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The three ways to write a batch. */
enum Format {
    CSV("text/csv"),
    JSON("application/json"),
    BINARY("application/octet-stream");

    private final String mediaType;

    Format(String mediaType) {
        this.mediaType = mediaType;
    }

    /** Parameters such as a charset are ignored: all that may appear in a record is ASCII. */
    static Format of(@Nullable String contentType) {
        String named = contentType == null ? "" : contentType.split(";", -1)[0].strip();
        for (Format format : values()) {
            if (format.mediaType.equalsIgnoreCase(named)) {
                return format;
            }
        }
        throw new TercetException(
                ErrorCode.BAD_REQUEST, "Content-Type must be text/csv, application/json or application/octet-stream");
    }

    /** Fails with a {@link BadRecord}, with TOO_LARGE, or with what the stream or the claim throws. */
    Edges read(InputStream in, LongConsumer claimBytes) {
        Records records = new Records(claimBytes);
        try {
            switch (this) {
                case CSV -> CsvRecords.read(in, records);
                case JSON -> JsonEdgesFormat.read(in, records);
                case BINARY -> BinaryRecords.read(in, records);
            }
        } catch (IOException e) {
            throw new BadRecord(records.next(), null, "the body is not " + mediaType);
        }
        return records.toEdges();
    }
}
