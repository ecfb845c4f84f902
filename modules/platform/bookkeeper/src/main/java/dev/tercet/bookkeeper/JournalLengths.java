package dev.tercet.bookkeeper;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's journal has no checksums, and its replay allocates as much memory as each record's length asks for. One
 * flipped bit could thus end the process at every start. So before a replay, an impossible length is overwritten with
 * the mark for the end of the file. The records after it cannot be found any more, and the other bookie has them.
 * A damaged header would fail the whole replay, but it is the same in every file, and so is written again.
 *
 * <pre>
 * journal file  header: 512 | records | length 0
 * record        length: 4 | bytes;  or, as padding:  -256: 4 | length: 4 | bytes
 * lastMark      the journal file's number: 8 | the offset at which the replay begins: 8
 * </pre>
 */
final class JournalLengths {
    private static final Logger LOG = LoggerFactory.getLogger(JournalLengths.class);
    private static final ValueLayout.OfInt LENGTH = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final int HEADER_BYTES = 512;
    private static final int PADDING = -256;

    /** BookKeeper's mark for a journal, and the version that it writes. */
    private static final byte[] HEADER = {'B', 'K', 'L', 'G', 0, 0, 0, 6};

    private JournalLengths() {}

    static void check(Path journal, Path lastMark) throws IOException {
        byte[] mark = Files.notExists(lastMark) ? new byte[0] : Files.readAllBytes(lastMark);
        long firstFile =
                mark.length < 2 * Long.BYTES ? 0 : ByteBuffer.wrap(mark).getLong();
        long firstOffset = firstFile == 0 ? 0 : ByteBuffer.wrap(mark).getLong(Long.BYTES);
        for (String name : Folders.names(journal)) {
            if (name.matches("\\p{XDigit}{1,15}\\.txn")) {
                long number = Long.parseLong(name.replace(".txn", ""), 16);
                if (number >= firstFile) {
                    check(journal.resolve(name), number == firstFile && firstOffset > 0 ? firstOffset : HEADER_BYTES);
                }
            }
        }
    }

    private static void check(Path file, long firstOffset) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            if (bytes.byteSize() >= HEADER_BYTES && bytes.mismatch(MemorySegment.ofArray(HEADER)) < HEADER.length) {
                LOG.error("The header of {} is damaged, and is written again", file);
                channel.write(ByteBuffer.wrap(HEADER), 0);
            }
            for (long at = firstOffset; at <= bytes.byteSize() - Integer.BYTES; ) {
                boolean isPadding = bytes.get(LENGTH, at) == PADDING && at + 2 * Integer.BYTES <= bytes.byteSize();
                long lengthAt = isPadding ? at + Integer.BYTES : at;
                int length = bytes.get(LENGTH, lengthAt);
                if (length > BoundedAllocator.MAX_BYTES) {
                    LOG.error("{} is damaged at offset {}, and is replayed only up to there", file, at);
                    channel.write(ByteBuffer.allocate(Integer.BYTES), at);
                    return;
                }
                if (length < 0 || (length == 0 && !isPadding)) {
                    return;
                }
                at = lengthAt + Integer.BYTES + length;
            }
        }
    }
}
