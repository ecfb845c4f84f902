package dev.tercet.graph;

import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The encoding of messages and changes. It has no checksum, since the log or feed that carries it has one.
 *
 * <pre>
 * bytes = length of the fields (4 bytes, little-endian) | version and other fields, as varints | runs
 * </pre>
 *
 * A list of ascending numbers is one field, its size, and its {@link RunWriter runs} come next among the runs.
 */
final class Wire {
    private static final int VERSION = 1;
    private static final long HALF_WORD = 0xffff_ffffL;

    private Wire() {}

    static final class Writer {
        private final PackedWriter fields = new PackedWriter(64).varint(VERSION);
        private final RunWriter runs = new RunWriter();

        Writer field(long value) {
            fields.varint(value);
            return this;
        }

        /** Any 64 bits, as two fields. */
        Writer word(long value) {
            return field(value >>> Integer.SIZE).field(value & HALF_WORD);
        }

        Writer list(long[] numbers, int from, int to) {
            runs.writeAll(numbers, from, to);
            return field(to - from);
        }

        Writer list(long[] numbers) {
            return list(numbers, 0, numbers.length);
        }

        byte[] toArray() {
            return ByteBuffer.allocate(Integer.BYTES + fields.size() + runs.size)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(fields.size())
                    .put(fields.toArray())
                    .put(runs.bytes, 0, runs.size)
                    .array();
        }
    }

    static final class Reader {
        private final PackedReader fields;
        private final RunReader runs = new RunReader();
        private final LongList numbers = new LongList();

        Reader(byte[] bytes) {
            int rest = bytes.length - Integer.BYTES;
            int length = rest < 0
                    ? -1
                    : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
            Corrupt.unless(length >= 0 && length <= rest, "a message is cut short");
            fields = new PackedReader(bytes, Integer.BYTES, length);
            runs.load(MemorySegment.ofArray(bytes), Integer.BYTES + length, rest - length);
            Corrupt.unless(fields.varint() == VERSION, "a message is in an unknown format");
        }

        /** Whether fields are left. If none are, no runs may be either. */
        boolean hasMore() {
            Corrupt.unless(fields.hasMore() || !runs.next(), "a message has bytes left over");
            return fields.hasMore();
        }

        long field(long max) {
            long value = fields.varint();
            Corrupt.unless(value <= max, "a field is out of range");
            return value;
        }

        long word() {
            return field(HALF_WORD) << Integer.SIZE | field(HALF_WORD);
        }

        long[] list() {
            long size = fields.varint();
            numbers.size = 0;
            while (numbers.size < size && runs.next()) {
                runs.unpack(numbers);
            }
            Corrupt.unless(numbers.size == size, "a list has another size than it says");
            return numbers.toArray();
        }
    }
}
