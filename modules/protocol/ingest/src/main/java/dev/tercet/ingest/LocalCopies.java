package dev.tercet.ingest;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.References;
import dev.tercet.log.LogRecord;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a record from crossing the WAN twice. The site that has its second copy is only told where that copy is, and
 * reads it from its own bookie.
 *
 * <pre>
 * reference = a section with tag 63: version (1 byte) | ledger (8) | first entry (8) | entries (2) | node (UTF-8)
 * </pre>
 */
final class LocalCopies implements References {
    static final int TAG = 63;
    private static final byte VERSION = 1;
    private static final int FIXED_BYTES = 19;

    private final Platform platform;

    LocalCopies(Platform platform) {
        this.platform = platform;
    }

    static byte[] reference(LogRecord.Place place, String node) {
        byte[] name = node.getBytes(StandardCharsets.UTF_8);
        ByteBuffer body = ByteBuffer.allocate(FIXED_BYTES + name.length).put(VERSION);
        body.putLong(place.ledger())
                .putLong(place.firstEntry())
                .putShort((short) place.entries())
                .put(name);
        return Sections.of(TAG, body.array(), body.position());
    }

    static LogRecord.Place decode(byte[] bytes, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        if (length <= FIXED_BYTES || in.get() != VERSION) {
            throw new TercetException(ErrorCode.CORRUPT, "not a reference of version " + VERSION);
        }
        String node = new String(bytes, offset + FIXED_BYTES, length - FIXED_BYTES, StandardCharsets.UTF_8);
        return new LogRecord.Place(in.getLong(), List.of(node), in.getLong(), in.getShort());
    }

    @Override
    public Chunk resolve(Chunk chunk, long tags) {
        List<List<CompletableFuture<byte[]>>> reads =
                chunk.items().stream().map(this::startReading).toList();
        List<Chunk.Item> items = new ArrayList<>();
        for (int index = 0; index < reads.size(); index++) {
            Chunk.Item item = chunk.items().get(index);
            List<byte[]> sections = new ArrayList<>();
            reads.get(index)
                    .forEach(read -> sections.add(
                            platform.scheduler().await(read, platform.tuning().ingest().localReadMillis)));
            items.add(new Chunk.Item(item.epoch(), Sections.select(sections, tags)));
        }
        return new Chunk(chunk.through(), items);
    }

    /** The item's sections in their order, so that every reader sees the same bytes however they came. */
    private List<CompletableFuture<byte[]>> startReading(Chunk.Item item) {
        List<CompletableFuture<byte[]>> sections = new ArrayList<>();
        Sections.forEach(item.payload(), Sections.ALL, (tag, bytes, offset, length) -> {
            if (tag == TAG) {
                LogRecord.Place place = decode(bytes, offset, length);
                sections.add(place.read(platform.ledgers(), place.nodes().getFirst())
                        .thenApply(record -> StoredBatch.decode(record).edges()));
            } else {
                sections.add(CompletableFuture.completedFuture(
                        Arrays.copyOfRange(bytes, offset - Sections.HEADER_BYTES, offset + length)));
            }
        });
        return sections;
    }
}
