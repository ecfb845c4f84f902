package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Crc;
import dev.tercet.model.PackedReader;
import dev.tercet.model.RiceRows;
import dev.tercet.platform.Disk;
import java.util.Locale;

/**
 * The triangles that each subscriber of one shard closed on one UTC day, as {@link RiceRows}. The file never changes. It
 * is named after its checksum, and its bytes follow from the credits alone, so any replica can supply it.
 *
 * @param day since 1970
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record DayFile(long day, int shard, int bytes, int checksum) {
    static DayFile of(long day, int shard, byte[] rows) {
        return new DayFile(day, shard, rows.length, Crc.of(rows));
    }

    static RiceRows.Reader reader(byte[] rows) {
        RiceRows.Reader reader = new RiceRows.Reader(new PackedReader(rows));
        reader.advance();
        return reader;
    }

    /** What the subscriber has closed, if the reader stands at it. The reader then moves on. */
    static long take(RiceRows.Reader rows, long subscriber) {
        if (rows.subscriber() != subscriber) {
            return 0;
        }
        long closed = rows.triangles();
        rows.advance();
        return closed;
    }

    String name() {
        return String.format(Locale.ROOT, "%d-%d-%08x", day, shard, checksum);
    }

    boolean has(byte[] rows) {
        return equals(of(day, shard, rows));
    }

    /** Blocks on the disk, and fails with CORRUPT unless the file is intact. */
    byte[] read(Disk disk, Identity identity) {
        byte[] rows = disk.readAll(identity.dayPath(name()));
        if (!has(rows)) {
            throw Checksums.corrupt("the file of a day fails its checksum");
        }
        return rows;
    }

    /** Blocks on the disk. */
    void write(Disk disk, Identity identity, byte[] rows) {
        disk.replace(identity.dayPath(name()), rows);
    }
}
