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
 * bytes   = varint: length | stretch*
 * stretch = varint: bytes after it | varint: shift, zigzag | each byte, less the earlier one at its shifted place, if any
 * </pre>
 */
final class ReportChanges {
    /** A hundred times what a thousand nodes report. */
    private static final int MAX_BYTES = 32 << 20;

    /** A shift is judged by so many bytes, and looked for this far from the last. */
    private static final int WINDOW = 12;

    private static final int MAX_STEP = 24;

    /** A search that fails has mostly met a fingerprint or a counter, whose next bytes are new too. */
    private static final int SKIP = 3;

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
        int from = 0;
        int shift = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] == at(base, at + shift)) {
                continue;
            }
            int better = betterShift(bytes, at, base, shift);
            if (better != shift) {
                writeStretch(out, bytes, from, at, base, shift);
                from = at;
                shift = better;
            } else {
                at += SKIP;
            }
        }
        if (from < bytes.length) {
            writeStretch(out, bytes, from, bytes.length, base, shift);
        }
    }

    /** A number that has grown by a byte moves all that follows it. Returns the nearest shift that fits clearly better. */
    private static int betterShift(byte[] bytes, int at, byte[] base, int shift) {
        int needed = matches(bytes, at, base, shift) + WINDOW / 3;
        for (int step = 1; step <= 2 * MAX_STEP && needed <= WINDOW && base.length > 0; step++) {
            int other = shift + (step % 2 == 0 ? step / 2 : -(step + 1) / 2);
            if (bytes[at] == at(base, at + other) && matches(bytes, at, base, other) >= needed) {
                return other;
            }
        }
        return shift;
    }

    private static int matches(byte[] bytes, int from, byte[] base, int shift) {
        int matches = 0;
        for (int at = from; at < Math.min(from + WINDOW, bytes.length); at++) {
            matches += bytes[at] == at(base, at + shift) ? 1 : 0;
        }
        return matches;
    }

    private static void writeStretch(PackedWriter out, byte[] bytes, int from, int to, byte[] base, int shift) {
        out.varint(bytes.length - to).varint(shift << 1 ^ shift >> 31);
        for (int at = from; at < to; at++) {
            out.fixed(bytes[at] - at(base, at + shift), 1);
        }
    }

    private static byte[] read(PackedReader in, byte[] base) {
        long length = in.varint();
        // This fails unless so many bytes follow.
        var _ = in.copy().slice(length);
        byte[] bytes = new byte[(int) length];
        for (int at = 0; at < length; ) {
            long to = length - in.varint();
            int zigzag = (int) in.varint();
            for (int shift = zigzag >>> 1 ^ -(zigzag & 1); at < to; at++) {
                bytes[at] = (byte) (in.fixed(1) + at(base, at + shift));
            }
        }
        return bytes;
    }

    private static byte at(byte[] base, int index) {
        return index >= 0 && index < base.length ? base[index] : 0;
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
