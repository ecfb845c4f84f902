package dev.tercet.workload;

import dev.tercet.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stream written to a folder: one SITE.bin of little-endian pairs for each site, and this record as workload.json.
 *
 * @param shape null if the stream is too long to recount in passing
 */
public record Export(
        Spec spec,
        long fromRecord,
        long untilRecord,
        Mix mix,
        @Nullable GraphShape shape,
        List<Long> watch,
        List<Workload.Ring> rings) {
    private static final long MAX_RECOUNTED_RECORDS = 100_000_000;

    /** @param sites whose files to write */
    public static Export write(Path folder, Spec spec, List<Integer> sites, long fromRecord, long untilRecord)
            throws IOException {
        Files.createDirectories(folder);
        Records records = new Records(Records.of(spec, fromRecord, untilRecord).pieces().stream()
                .filter(piece -> sites.contains(piece.site()))
                .toList());
        sites.parallelStream()
                .forEach(site -> writeSite(folder.resolve(spec.sites().get(site).name() + ".bin"), site, records));
        Workload workload = spec.workload();
        GraphShape shape =
                records.size() <= MAX_RECOUNTED_RECORDS ? GraphShape.of(records, new Recount(records, Map.of())) : null;
        Export export = new Export(
                spec,
                fromRecord,
                untilRecord,
                Mix.of(spec, records),
                shape,
                workload.watch(),
                workload.rings(fromRecord, untilRecord));
        Files.write(folder.resolve("workload.json"), Json.write(export));
        return export;
    }

    static byte[] bytesOf(long[] ends) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * ends.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(ends);
        return bytes.array();
    }

    private static void writeSite(Path file, int site, Records records) {
        try (OutputStream out = Files.newOutputStream(file)) {
            for (Records.Piece piece : records.pieces()) {
                if (piece.site() == site) {
                    out.write(bytesOf(piece.ends().get()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
