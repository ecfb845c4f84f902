package dev.tercet.tally;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * What changed in one shard in one epoch: rows in the order of their ids, as columns of fixed bit width, so that they
 * can be searched and scanned where they lie.
 *
 * <pre>
 * rows (4) | newcomers (4) | ids in use before (4) | the width of each of the first five columns (5)
 * ids | closed | opened | contacts (zigzag) | back | the newcomers' numbers (50 bits each)
 *   | the ids of those whose erasure is done (32 bits each, as many as the length says) | padding (4) | checksum (4)
 * </pre>
 *
 * A row's <i>back</i> is a pointer to the subscriber's previous change: that lies at least this many epochs earlier. It
 * is 0 for a newcomer, who was not in the table. A column of zeros takes no room.
 */
final class Block {
    /** Longer gaps are cut to this, about a day, which keeps the column narrow on an old cluster. */
    static final long MAX_BACK = (1 << 20) - 1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int COLUMNS = 5;
    private static final int HEADER_BYTES = 17;
    private static final int TRAILER_BYTES = 8;
    private static final int NUMBER_BITS = 50;
    private static final int MAX_BITS = 56;

    private final byte[] bytes;
    private final int rows;
    private final int newcomers;
    private final int idsBefore;
    private final int idBits;
    private final int closedBits;
    private final int openedBits;
    private final int contactBits;
    private final int backBits;
    private final long idsAt;
    private final long closedAt;
    private final long openedAt;
    private final long contactsAt;
    private final long backsAt;
    private final long numbersAt;
    private final long erasedAt;
    private final int erased;

    Block(byte[] bytes, int offset, int length) {
        Checksums.verify(bytes, offset, length, "a block of the tally's log");
        if (length < HEADER_BYTES + TRAILER_BYTES) {
            throw Checksums.corrupt("a block of the tally's log is too short");
        }
        ByteBuffer header = ByteBuffer.wrap(bytes, offset, length);
        this.bytes = bytes;
        rows = header.getInt();
        newcomers = header.getInt();
        idsBefore = header.getInt();
        idBits = header.get();
        closedBits = header.get();
        openedBits = header.get();
        contactBits = header.get();
        backBits = header.get();
        idsAt = 8L * (offset + HEADER_BYTES);
        closedAt = idsAt + (long) rows * idBits;
        openedAt = closedAt + (long) rows * closedBits;
        contactsAt = openedAt + (long) rows * openedBits;
        backsAt = contactsAt + (long) rows * contactBits;
        numbersAt = backsAt + (long) rows * backBits;
        erasedAt = numbersAt + (long) newcomers * NUMBER_BITS;
        long erasedBytes = offset + length - TRAILER_BYTES - (erasedAt + 7) / 8;
        if (erasedBytes < 0 || erasedBytes % Integer.BYTES != 0 || erasedBytes / Integer.BYTES > rows) {
            throw Checksums.corrupt("a block of the tally's log does not match its header");
        }
        erased = (int) (erasedBytes / Integer.BYTES);
    }

    /** Uses up the rows. */
    static byte[] encode(Columns rows, int idsBefore, long[] newcomers, int[] erased) {
        for (int row = 0; row < rows.size; row++) {
            rows.contacts[row] = zigzag(rows.contacts[row]);
        }
        return encode(List.of(rows), idsBefore, newcomers, erased);
    }

    static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    /** @param batches are gone through several times. Their contacts are zigzag-coded already. */
    static byte[] encode(Iterable<Columns> batches, int idsBefore, long[] newcomers, int[] erased) {
        byte[] widths = new byte[COLUMNS];
        int rows = 0;
        for (Columns batch : batches) {
            rows += batch.size;
            for (int column = 0; column < COLUMNS; column++) {
                widths[column] = (byte) Math.max(widths[column], width(column(batch, column), batch.size));
            }
        }
        long bits = (long) newcomers.length * NUMBER_BITS + (long) erased.length * Integer.SIZE;
        for (byte width : widths) {
            bits += (long) rows * width;
        }
        byte[] out = new byte[HEADER_BYTES + (int) ((bits + 7) / 8) + TRAILER_BYTES];
        ByteBuffer.wrap(out)
                .putInt(rows)
                .putInt(newcomers.length)
                .putInt(idsBefore)
                .put(widths);
        long bit = 8L * HEADER_BYTES;
        for (int column = 0; column < COLUMNS; column++) {
            for (Columns batch : batches) {
                bit = pack(out, bit, column(batch, column), batch.size, widths[column]);
            }
        }
        bit = pack(out, bit, newcomers, newcomers.length, NUMBER_BITS);
        pack(out, bit, Arrays.stream(erased).asLongStream().toArray(), erased.length, Integer.SIZE);
        return Checksums.withChecksum(out);
    }

    int rows() {
        return rows;
    }

    int newcomers() {
        return newcomers;
    }

    int idsBefore() {
        return idsBefore;
    }

    int idsAfter() {
        return Math.max(idsBefore, id(rows - 1) + 1);
    }

    int id(int row) {
        return (int) cell(idsAt, idBits, row);
    }

    long closed(int row) {
        return cell(closedAt, closedBits, row);
    }

    /** Those closed, less those that departures opened. */
    long triangles(int row) {
        return closed(row) - cell(openedAt, openedBits, row);
    }

    long contacts(int row) {
        return signed(cell(contactsAt, contactBits, row));
    }

    long back(int row) {
        return cell(backsAt, backBits, row);
    }

    long newcomer(int index) {
        return cell(numbersAt, NUMBER_BITS, index);
    }

    /** How many erasures are done in this epoch. Each of those subscribers has a row. */
    int erased() {
        return erased;
    }

    int erasedId(int index) {
        return (int) cell(erasedAt, Integer.SIZE, index);
    }

    /** As many rows as there is room for. Unpacking a column in one go is far cheaper than cell by cell. */
    void unpack(int start, Columns batch) {
        batch.size = Math.min(batch.ids.length, rows - start);
        unpack(idsAt, idBits, start, batch.size, batch.ids);
        unpack(closedAt, closedBits, start, batch.size, batch.closed);
        unpack(openedAt, openedBits, start, batch.size, batch.opened);
        unpack(contactsAt, contactBits, start, batch.size, batch.contacts);
        unpack(backsAt, backBits, start, batch.size, batch.backs);
        for (int i = 0; i < batch.size; i++) {
            batch.contacts[i] = signed(batch.contacts[i]);
        }
    }

    /** The row of this id, or -1. */
    int find(int id) {
        int row = firstRowFrom(id);
        return row < rows && id(row) == id ? row : -1;
    }

    /** The first row whose id is at least this, or the number of rows. */
    int firstRowFrom(int id) {
        int low = 0;
        for (int high = rows; low < high; ) {
            int middle = (low + high) >>> 1;
            if (id(middle) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long cell(long columnAt, int width, int row) {
        long bit = columnAt + (long) row * width;
        return (long) LONGS.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & ((1L << width) - 1);
    }

    private void unpack(long columnAt, int width, int start, int count, long[] values) {
        if (width == 0) {
            Arrays.fill(values, 0);
            return;
        }
        for (int i = 0; i < count; i++) {
            values[i] = cell(columnAt, width, start + i);
        }
    }

    private static long[] column(Columns rows, int column) {
        return new long[][] {rows.ids, rows.closed, rows.opened, rows.contacts, rows.backs}[column];
    }

    private static long signed(long zigzag) {
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    private static byte width(long[] values, int size) {
        long all = 0;
        for (int i = 0; i < size; i++) {
            all |= values[i];
        }
        if (all >>> MAX_BITS != 0) {
            throw Checksums.corrupt("a credit is larger than any epoch can bring");
        }
        return (byte) (Long.SIZE - Long.numberOfLeadingZeros(all));
    }

    /** Narrow values are joined four at a time, since each store has to wait for the one before. */
    private static long pack(byte[] out, long firstBit, long[] values, int size, int width) {
        int at = (int) (firstBit >>> 3);
        int filled = (int) (firstBit & 7);
        long word = out[at] & 0xff;
        int joined = 4 * width <= MAX_BITS ? size & -4 : 0;
        for (int i = 0; i < size && width > 0; ) {
            if (i < joined) {
                word |= (values[i] | values[i + 1] << width | (values[i + 2] | values[i + 3] << width) << 2 * width)
                        << filled;
                filled += 4 * width;
                i += 4;
            } else {
                word |= values[i++] << filled;
                filled += width;
            }
            LONGS.set(out, at, word);
            at += filled >>> 3;
            word >>>= filled & ~7;
            filled &= 7;
        }
        return firstBit + (long) size * width;
    }
}
