package dev.tercet.tally;

import dev.tercet.model.TercetException;
import dev.tercet.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The whole graph's counts at every epoch whose entry has left the log. Only an epoch with a new edge has a record. All
 * calls block on the disk.
 *
 * <pre>
 * record = version (4) | epoch (8) | triangles (8) | edges (8) | checksum (4)
 * </pre>
 */
final class GlobalHistory implements AutoCloseable {
    static final int RECORD_BYTES = 32;
    private static final int VERSION = 1;

    private record Point(long epoch, Counts counts) {}

    private final Disk.File file;
    private volatile long records;
    private long lastEpoch;

    GlobalHistory(Disk.File file) {
        this.file = file;
    }

    /** Keeps the records through the log's floor, and checks that they reach it. */
    void recover(long origin, long floor) {
        lastEpoch = floor;
        records = floor == origin ? 0 : file.size() / RECORD_BYTES;
        // Later records are left from a trim that a crash cut short, and may be torn.
        while (records > 0 && !isRecordOf(records - 1, floor)) {
            records--;
        }
        if (records == 0 && floor != origin) {
            throw Checksums.corrupt("the tally's global history does not reach epoch " + floor);
        }
    }

    /** Durable once it returns. */
    void add(List<Stored> entries) {
        List<Stored> missing =
                entries.stream().filter(stored -> stored.epoch() > lastEpoch).toList();
        ByteBuffer out = ByteBuffer.allocate(missing.size() * RECORD_BYTES);
        for (Stored stored : missing) {
            Counts global = stored.entry().global();
            ByteBuffer record =
                    ByteBuffer.allocate(RECORD_BYTES).putInt(VERSION).putLong(stored.epoch());
            out.put(Checksums.seal(
                    record.putLong(global.triangles()).putLong(global.edges()).array()));
        }
        Appends.at(file, bytes(), out.array());
        file.sync();
        records += missing.size();
        lastEpoch = entries.getLast().epoch();
    }

    /** Safe while another thread adds. */
    Counts at(long epoch) {
        Counts found = Counts.ZERO;
        for (long low = 0, high = records; low < high; ) {
            long middle = (low + high) >>> 1;
            Point point = read(middle);
            if (point.epoch() <= epoch) {
                found = point.counts();
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return found;
    }

    long bytes() {
        return records * RECORD_BYTES;
    }

    /** Whole records, verified, as they are stored. Safe while another thread adds. */
    byte[] copy(long offset, int length) {
        byte[] bytes = file.read(offset, length);
        for (int at = 0; at < length; at += RECORD_BYTES) {
            Checksums.verify(bytes, at, RECORD_BYTES, "the tally's global history");
        }
        return bytes;
    }

    @Override
    public void close() {
        file.close();
    }

    private boolean isRecordOf(long index, long epoch) {
        try {
            return read(index).epoch() == epoch;
        } catch (TercetException torn) {
            return false;
        }
    }

    private Point read(long index) {
        ByteBuffer in = ByteBuffer.wrap(copy(index * RECORD_BYTES, RECORD_BYTES));
        if (in.getInt() != VERSION) {
            throw Checksums.corrupt("the tally's global history is in an unknown format");
        }
        return new Point(in.getLong(), new Counts(in.getLong(), in.getLong()));
    }
}
