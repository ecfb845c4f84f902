package dev.tercet.cluster;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import dev.tercet.model.TercetException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Writes reports as their differences from earlier ones of the same nodes. Most bytes stay as they were, and all nodes'
 * epochs advance alike, so the differences deflate to little. It knows no field, and so loses nothing.
 *
 * <pre>
 * changes = deflated: report*
 * report  = bytes: node | varint: boot XOR the earlier | varint: gain in sequence, modulo 2^63
 *         | varint: record version XOR the earlier | bytes: replicas | bytes: rest
 * bytes   = varint: length | each byte, less the one at its place in the earlier report, if there is one
 * </pre>
 */
final class ReportChanges {
    /** A hundred times what a thousand nodes report. */
    private static final int MAX_BYTES = 32 << 20;

    private static final byte[] NOTHING = {};
    private static final PackedReport NONE = new PackedReport("", 0, 0, 0, NOTHING, NOTHING);

    private final Map<String, PackedReport> earlier = new HashMap<>();

    ReportChanges(List<PackedReport> earlierReports) {
        earlierReports.forEach(report -> earlier.put(report.node(), report));
    }

    byte[] write(List<PackedReport> reports) {
        PackedWriter out = new PackedWriter(512 * reports.size());
        for (PackedReport report : reports) {
            PackedReport base = earlier.getOrDefault(report.node(), NONE);
            write(out, report.node().getBytes(StandardCharsets.UTF_8), NOTHING);
            out.varint(Integer.toUnsignedLong(report.boot() ^ base.boot()))
                    .varint((report.sequence() - base.sequence()) & Long.MAX_VALUE)
                    .varint(Integer.toUnsignedLong(report.recordVersion() ^ base.recordVersion()));
            write(out, report.replicas(), base.replicas());
            write(out, report.rest(), base.rest());
        }
        ByteArrayOutputStream deflated = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DeflaterOutputStream stream = new DeflaterOutputStream(deflated, deflater)) {
            stream.write(out.toArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deflated.toByteArray();
    }

    List<PackedReport> read(byte[] changes) {
        List<PackedReport> reports = new ArrayList<>();
        for (PackedReader in = new PackedReader(inflate(changes)); in.hasMore(); ) {
            String node = new String(read(in, NOTHING), StandardCharsets.UTF_8);
            PackedReport base = earlier.getOrDefault(node, NONE);
            reports.add(new PackedReport(
                    node,
                    (int) in.varint() ^ base.boot(),
                    (in.varint() + base.sequence()) & Long.MAX_VALUE,
                    (int) in.varint() ^ base.recordVersion(),
                    read(in, base.replicas()),
                    read(in, base.rest())));
        }
        return reports;
    }

    private static void write(PackedWriter out, byte[] bytes, byte[] base) {
        out.varint(bytes.length);
        for (int i = 0; i < bytes.length; i++) {
            out.fixed(bytes[i] - (i < base.length ? base[i] : 0) & 0xff, 1);
        }
    }

    private static byte[] read(PackedReader in, byte[] base) {
        long length = in.varint();
        PackedReader differences = in.slice(length);
        byte[] bytes = new byte[(int) length];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (differences.fixed(1) + (i < base.length ? base[i] : 0));
        }
        return bytes;
    }

    private static byte[] inflate(byte[] deflated) {
        try (InflaterInputStream stream = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            byte[] bytes = stream.readNBytes(MAX_BYTES);
            if (stream.read() >= 0) {
                throw new IOException("they are too long");
            }
            return bytes;
        } catch (IOException e) {
            throw new TercetException(ErrorCode.CORRUPT, "not valid changes of reports: " + e.getMessage());
        }
    }
}
