package dev.tercet.tally;

import dev.tercet.model.Crc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The whole graph's counts at every epoch from {@code from} up to but not including {@code until}. Each record is true
 * by itself, so a missing one shows as a gap and never as a wrong count, and any tally can supply it to any other.
 *
 * <pre>
 * from (8) | until (8) | triangles (8) | edges (8) | checksum (4)
 * </pre>
 */
record Interval(long from, long until, Counts counts) {
    static final int BYTES = 4 * Long.BYTES + Checksums.BYTES;

    static byte[] encode(List<Interval> intervals) {
        ByteBuffer out = ByteBuffer.allocate(intervals.size() * BYTES);
        for (Interval interval : intervals) {
            int start = out.position();
            out.putLong(interval.from).putLong(interval.until);
            out.putLong(interval.counts.triangles()).putLong(interval.counts.edges());
            out.putInt(Crc.of(out.array(), start, BYTES - Checksums.BYTES));
        }
        return out.array();
    }

    /** Empty if the record is damaged or cut short. */
    static Optional<Interval> decode(byte[] bytes, int offset) {
        if (offset + BYTES > bytes.length || !Checksums.isIntact(bytes, offset, BYTES)) {
            return Optional.empty();
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, BYTES);
        return Optional.of(new Interval(in.getLong(), in.getLong(), new Counts(in.getLong(), in.getLong())));
    }

    /** Skips the damaged records. */
    static List<Interval> decodeAll(byte[] bytes) {
        List<Interval> intact = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; offset += BYTES) {
            decode(bytes, offset).ifPresent(intact::add);
        }
        return intact;
    }

    /** The parts of the intervals that lie in a range of epochs. */
    static List<Interval> clip(List<Interval> intervals, long from, long until) {
        return intervals.stream()
                .map(all -> new Interval(Math.max(all.from, from), Math.min(all.until, until), all.counts))
                .filter(part -> part.from < part.until)
                .toList();
    }
}
