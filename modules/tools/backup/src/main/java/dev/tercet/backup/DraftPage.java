package dev.tercet.backup;

import dev.tercet.api.ExportTable;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The file of one page of a {@link Draft}. It is sorted, and packed as in a backup. So a draft takes about as much room as
 * its part of a full backup, and its pages are merged without a second copy.
 *
 * <p>A file is a series of blocks, each after its length, and sealed by a {@link DraftCipher}. A length of -1 ends it.
 */
final class DraftPage {
    /** A merge holds one block of every page, and a large part has thousands of pages. */
    private static final int BLOCK_BYTES = 4 << 10;

    /** A block's length and seal, its last pair and the next length all fit in this much more. */
    private static final int MOST_EXTRA_BYTES = 64 + DraftCipher.EXTRA_BYTES;

    private static final int END = -1;

    /**
     * The first block of a page of edges. Their pairs are {@link Edits} with one more bit below the first number.
     *
     * @param latest when an edge with that bit was last seen, since the code has no stamp beyond its watermark
     */
    private record Header(EdgeCode code, long latest) {}

    private DraftPage() {}

    /** 1 if a row of {@link ExportTable#AGES} adds its edge, -1 if it removes it, and 0 if it only gives it a new age. */
    static int signOf(long[] row) {
        return row[2] == ExportTable.NONE ? -1 : row[3] == ExportTable.NONE ? 0 : 1;
    }

    /** @param rows of {@link ExportTable#AGES}, with those of one edge in the order of time */
    static byte[] ofEdges(long[][] rows, EdgeCode code, DraftCipher cipher) {
        long latest = Arrays.stream(rows).mapToLong(row -> row[2]).max().orElse(0);
        Timetable.Periods storable = code.storable();
        return fileOf(cipher, blocks -> {
            blocks.accept(Json.write(new Header(code, latest)));
            PairCodec.Writer pairs = new PairCodec.Writer(BLOCK_BYTES, code.dateBits(), blocks);
            sorted(rows).forEachOrdered(row -> {
                int sign = signOf(row);
                int kind = sign > 0 ? Edits.ADDS : sign < 0 ? Edits.REMOVES : Edits.RENEWS;
                int isLatest = row[2] > code.watermark() ? 1 : 0;
                code.add(
                        row[0],
                        row[1],
                        storable.endOf(row[0], row[1], row[2]),
                        sign > 0 ? Dates.ofMarked(row[3]) : Dates.NONE,
                        (first, second) -> pairs.add((first << Edits.KIND_BITS | kind) << 1 | isLatest, second));
            });
            pairs.flush();
        });
    }

    /** @param rows of {@link ExportTable#SUBSCRIBERS} */
    static byte[] ofSubscribers(long[][] rows, DraftCipher cipher) {
        return fileOf(cipher, blocks -> {
            PairCodec.Writer pairs = new PairCodec.Writer(BLOCK_BYTES, 0, blocks);
            sorted(rows).forEachOrdered(row -> {
                pairs.add(2 * row[0], row[2]);
                pairs.add(2 * row[0] + 1, row[1]);
            });
            pairs.flush();
        });
    }

    /** @param rows of {@link ExportTable#DAYS} */
    static byte[] ofDays(long[][] rows, DraftCipher cipher) {
        return fileOf(cipher, blocks -> {
            PairCodec.Writer pairs = new PairCodec.Writer(BLOCK_BYTES, 0, blocks);
            sorted(Arrays.stream(rows).map(DayPairs::of).toArray(long[][]::new))
                    .forEachOrdered(pair -> pairs.add(pair[0], pair[1]));
            pairs.flush();
        });
    }

    /** @param code in which the edits are wanted. Its watermark is not before that of the page's own. */
    static Pairs edits(Path file, EdgeCode code, DraftCipher cipher) {
        Blocks blocks = new Blocks(file, cipher);
        Header header = Json.read(blocks.next(), Header.class);
        EdgeCode then = header.code;
        Timetable.Periods latest = then.latest();
        Timetable.Periods storable = code.storable();
        Pairs kept = PairCodec.read(blocks, then.dateBits());
        return new Pairs() {
            private final PairSink asEdit = (edge, rest) -> {
                first = edge << Edits.KIND_BITS | Edits.kind(kept.first >>> 1);
                second = rest;
            };

            @Override
            boolean next() {
                if (!kept.next()) {
                    return false;
                }
                long edge = kept.first >>> 1 >>> Edits.KIND_BITS;
                long smaller = then.smaller(edge);
                long larger = then.larger(edge, kept.second);
                long lastSeen = latest.endOf(
                        smaller, larger, (kept.first & 1) == 0 ? then.lastSeen(kept.second) : header.latest);
                code.add(smaller, larger, storable.endOf(smaller, larger, lastSeen), then.date(kept.second), asEdit);
                return true;
            }
        };
    }

    static Pairs counts(Path file, DraftCipher cipher) {
        return PairCodec.read(new Blocks(file, cipher), 0);
    }

    /** The sort is stable. */
    private static Stream<long[]> sorted(long[][] rows) {
        return Arrays.stream(rows)
                .sorted(Comparator.<long[]>comparingLong(row -> row[0]).thenComparingLong(row -> row[1]));
    }

    private static byte[] fileOf(DraftCipher cipher, Consumer<Consumer<byte[]>> blocks) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        blocks.accept(block -> {
            byte[] sealed = cipher.seal(block);
            file.writeBytes(
                    ByteBuffer.allocate(Integer.BYTES).putInt(sealed.length).array());
            file.writeBytes(sealed);
        });
        file.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(END).array());
        return file.toByteArray();
    }

    /** It opens the file for each block, since a process may not keep thousands open. */
    private static final class Blocks implements Iterator<byte[]> {
        private final Path file;
        private final DraftCipher cipher;
        private long offset;
        private boolean hasEnded;

        Blocks(Path file, DraftCipher cipher) {
            this.cipher = cipher;
            this.file = file;
        }

        @Override
        public boolean hasNext() {
            return !hasEnded;
        }

        @Override
        public byte[] next() {
            ByteBuffer bytes = ByteBuffer.wrap(read());
            int room = bytes.remaining() - 2 * Integer.BYTES;
            int length = room > 0 ? bytes.getInt() : 0;
            requireIntact(length > 0 && length <= room);
            byte[] block = new byte[length];
            hasEnded = bytes.get(block).getInt() == END;
            Optional<byte[]> plain = cipher.open(block);
            requireIntact(plain.isPresent() && hasEnded != bytes.hasRemaining());
            offset += Integer.BYTES + length;
            return plain.orElseThrow();
        }

        private byte[] read() {
            try (FileChannel channel = FileChannel.open(file)) {
                return Channels.newInputStream(channel.position(offset)).readNBytes(BLOCK_BYTES + MOST_EXTRA_BYTES);
            } catch (NoSuchFileException lost) {
                return new byte[0];
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void requireIntact(boolean holds) {
            if (!holds) {
                throw new TercetException(
                        ErrorCode.INTERNAL, file + " does not read back as it was written; take the backup again");
            }
        }
    }
}
