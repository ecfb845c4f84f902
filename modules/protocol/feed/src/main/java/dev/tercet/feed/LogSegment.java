package dev.tercet.feed;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** One file of {@link LogRecords}, with a sparse index of those that are intact. Reads and writes wait for the disk. */
final class LogSegment {
    /** Records share an index entry up to this size, so the index is small however many records there are. */
    private static final int RUN_BYTES = 64 << 10;

    private static final int SCAN_BYTES = 1 << 20;

    /** Larger pieces are written as they are, since joining them would cost more than further writes. */
    private static final int MAX_JOINED_BYTES = 16 << 10;

    /** Records that follow each other in the file, with no epoch missing between them. */
    private record Run(long after, long through, long offset, int length) {
        long end() {
            return offset + length;
        }

        boolean isFollowedBy(Run next) {
            return next.offset == end() && next.after <= through;
        }
    }

    private final LogFolder folder;
    private final String name;
    private final long start;
    private final TreeMap<Long, Run> runsByLastEpoch = new TreeMap<>();
    private long bytes;

    /** An empty file, for the epochs after {@code start}. */
    LogSegment(LogFolder folder, String name, long start) {
        this.folder = folder;
        this.name = name;
        this.start = start;
    }

    /**
     * Reads the whole file, and finds every intact record in it, also those that come after damage.
     *
     * @param throttle is told the number of bytes after each read
     */
    static LogSegment scan(LogFolder folder, String name, long start, LongConsumer throttle) {
        LogSegment segment = new LogSegment(folder, name, start);
        boolean hasMore = true;
        while (hasMore) {
            long before = segment.bytes;
            hasMore = folder.withFile(name, segment::scanBlock);
            throttle.accept(segment.bytes - before);
        }
        return segment;
    }

    long start() {
        return start;
    }

    /** The epoch of the last intact record. */
    long through() {
        return runsByLastEpoch.isEmpty() ? start : runsByLastEpoch.lastKey();
    }

    long bytes() {
        return bytes;
    }

    /** The first epoch, from the given one on, after which the file can be read; or {@link Long#MAX_VALUE}. */
    long resumesAfter(long epoch) {
        Map.Entry<Long, Run> next = runsByLastEpoch.higherEntry(epoch);
        return next == null ? Long.MAX_VALUE : Math.max(epoch, next.getValue().after);
    }

    /** What is missing, if the file should reach the given epoch. */
    List<Gap> gaps(long end) {
        List<Gap> gaps = new ArrayList<>();
        long reached = start;
        for (Run run : runsByLastEpoch.values()) {
            if (reached < Math.min(run.after, end)) {
                gaps.add(new Gap(reached, Math.min(run.after, end)));
            }
            reached = Math.max(reached, run.through);
        }
        if (reached < end) {
            gaps.add(new Gap(reached, end));
        }
        return gaps;
    }

    /** After a failure the same chunk may be appended again. */
    void append(long after, Chunk chunk) {
        long offset = bytes;
        List<byte[]> pieces = folder.withFile(
                name, file -> write(file, offset, folder.records().encodeInPieces(after, chunk)));
        for (int piece = 0; piece < pieces.size(); piece += 2) {
            LogRecords.Header header =
                    folder.records().header(pieces.get(piece), 0).orElseThrow();
            index(header, bytes);
            bytes += header.recordBytes();
        }
    }

    /**
     * The next epochs, ending with the one that takes them past {@code maxBytes}, or sooner.
     *
     * @throws TercetException CORRUPT if they are missing or damaged
     */
    Chunk read(long after, int maxBytes) {
        if (resumesAfter(after) != after) {
            throw damaged(after);
        }
        Run first = runsByLastEpoch.higherEntry(after).getValue();
        Run last = first;
        for (Run next : runsByLastEpoch.tailMap(first.through, false).values()) {
            if (!last.isFollowedBy(next) || next.offset - first.offset >= maxBytes) {
                break;
            }
            last = next;
        }
        int length = (int) (last.end() - first.offset);
        return folder.withFile(name, file -> decode(file.read(first.offset, length), after, maxBytes));
    }

    /** Cuts off only what a failed attempt left: the offset is never below the size that the file had when it was opened. */
    private static List<byte[]> write(Disk.File file, long offset, List<byte[]> pieces) {
        if (file.size() > offset) {
            file.truncate(offset);
        }
        boolean areLarge =
                pieces.stream().mapToInt(piece -> piece.length).average().orElse(0) > MAX_JOINED_BYTES;
        for (byte[] piece : areLarge ? pieces : List.of(Pieces.concatenate(pieces))) {
            file.append(piece, 0, piece.length);
        }
        return pieces;
    }

    private Chunk decode(byte[] records, long after, int maxBytes) {
        List<Chunk.Item> items = new ArrayList<>();
        long through = after;
        long taken = 0;
        for (int at = 0; at < records.length && taken < maxBytes; ) {
            LogRecords.Header header = folder.records().header(records, at).orElse(null);
            if (header == null || header.after() > through || !header.hasIntactPayload(records, at)) {
                throw damaged(through);
            }
            if (header.epoch() > through) {
                if (header.length() > 0) {
                    items.add(new Chunk.Item(header.epoch(), header.payload(records, at)));
                }
                through = header.epoch();
                taken += header.recordBytes();
            }
            at += header.recordBytes();
        }
        if (through == after) {
            throw damaged(after);
        }
        return new Chunk(through, items);
    }

    /** Returns whether more of the file is left. Past damage, it tries every byte as the start of a record. */
    private boolean scanBlock(Disk.File file) {
        long left = file.size() - bytes;
        if (left < LogRecords.HEADER_BYTES) {
            bytes += Math.max(0, left);
            return false;
        }
        byte[] block = file.read(bytes, (int) Math.min(left, SCAN_BYTES));
        int at = 0;
        while (at + LogRecords.HEADER_BYTES <= block.length) {
            LogRecords.Header header = folder.records().header(block, at).orElse(null);
            if (header != null && header.length() <= left - at - LogRecords.HEADER_BYTES) {
                if (header.recordBytes() > block.length - at) {
                    if (at > 0) {
                        break;
                    }
                    block = file.read(bytes, header.recordBytes());
                }
                if (header.hasIntactPayload(block, at)) {
                    index(header, bytes + at);
                    at += header.recordBytes();
                    continue;
                }
            }
            at++;
        }
        bytes += at;
        return true;
    }

    /** Records may come twice or out of order, after a write that the disk put in the wrong place. */
    private void index(LogRecords.Header header, long offset) {
        if (header.epoch() <= start || resumesAfter(header.epoch() - 1) < header.epoch()) {
            return;
        }
        Run run = new Run(header.after(), header.epoch(), offset, header.recordBytes());
        Map.Entry<Long, Run> before = runsByLastEpoch.lowerEntry(run.through);
        Run last = before == null ? null : before.getValue();
        if (last != null && last.isFollowedBy(run) && run.end() - last.offset <= RUN_BYTES) {
            runsByLastEpoch.remove(last.through);
            run = new Run(last.after, run.through, last.offset, last.length + run.length);
        }
        runsByLastEpoch.put(run.through, run);
    }

    private TercetException damaged(long after) {
        return new TercetException(ErrorCode.CORRUPT, folder.path(name) + " is damaged after epoch " + after);
    }
}
