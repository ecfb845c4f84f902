package dev.tercet.ingest;

import dev.tercet.ingest.OffsetTable.Kept;
import dev.tercet.model.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * An {@link OffsetTable}'s records in the receipts' log. Offsets without an owner keep format 11's layout.
 *
 * <pre>
 * record = 0x42 | a list of {@link Kept} without owners, as JSON
 *        | 0x52 | a list of one owner's, as JSON in zlib's format
 * </pre>
 */
final class OffsetRecords {
    private static final byte PLAIN = 0x42;
    private static final byte DEFLATED = 0x52;
    private static final int IN_A_RECORD = 1_000;

    private OffsetRecords() {}

    static boolean isOne(byte[] record) {
        return record[0] == PLAIN || record[0] == DEFLATED;
    }

    /** @param offsets of one owner */
    static List<byte[]> encode(List<Kept> offsets) {
        return offsets.stream()
                .gather(Gatherers.windowFixed(IN_A_RECORD))
                .map(OffsetRecords::recordOf)
                .toList();
    }

    private static byte[] recordOf(List<Kept> offsets) {
        boolean isPlain = offsets.getFirst().owner() == null;
        ByteArrayOutputStream record = new ByteArrayOutputStream();
        record.write(isPlain ? PLAIN : DEFLATED);
        try (OutputStream out = isPlain ? record : new DeflaterOutputStream(record)) {
            out.write(Json.write(offsets));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return record.toByteArray();
    }

    static List<Kept> decode(byte[] record) {
        InputStream rest = new ByteArrayInputStream(record, 1, record.length - 1);
        try (InputStream in = record[0] == PLAIN ? rest : new InflaterInputStream(rest)) {
            return List.of(Json.read(in.readAllBytes(), Kept[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
