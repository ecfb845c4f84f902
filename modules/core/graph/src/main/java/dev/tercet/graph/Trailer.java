package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A file's last page.
 *
 * <pre>
 * 0     4       8         10         12     20       24      28        36
 * | CRC | magic | version | age bits | seed | shards | shard | duty | epoch |
 * 44           48        56         64
 * | data pages | entries | checksum | dates |
 * </pre>
 *
 * Age bits is the width of each entry's age for retention (see {@link Page}). This release writes 0 and reads no other.
 *
 * @param datesHash of the pages that have dates, which the {@link Digest} leaves out. It is 0 in a file without any.
 */
record Trailer(FileIdentity identity, int dataPages, Digest digest, long datesHash) {
    private static final int MAGIC = 0x44524853;
    private static final short VERSION = 2;
    private static final short AGE_BITS = 0;

    int pages() {
        return dataPages + Math.ceilDiv(dataPages, Fences.PER_PAGE) + 1;
    }

    ByteBuffer toPage() {
        return Page.blank()
                .putInt(MAGIC)
                .putShort(VERSION)
                .putShort(AGE_BITS)
                .putLong(identity.sharding().seed())
                .putInt(identity.sharding().shards())
                .putInt(identity.shard())
                .putLong(identity.duty())
                .putLong(identity.epoch())
                .putInt(dataPages)
                .putLong(digest.entries())
                .putLong(digest.checksum())
                .putLong(datesHash);
    }

    /** Returns null if the page is not an intact trailer that belongs at this place. */
    static @Nullable Trailer read(MemorySegment page, int place) {
        ByteBuffer body = Page.body(page);
        int magic = body.getInt();
        short version = body.getShort();
        short ageBits = body.getShort();
        FileIdentity identity;
        try {
            identity = new FileIdentity(
                    new Sharding(body.getLong(), body.getInt()), body.getInt(), body.getLong(), body.getLong());
        } catch (IllegalArgumentException impossibleIdentity) {
            return null;
        }
        if (magic != MAGIC || !Page.isIntact(page, identity.salt(place))) {
            return null;
        }
        Corrupt.unless(
                version == VERSION && ageBits == AGE_BITS,
                "the file of shard " + identity.shard() + " has format " + version + " with " + ageBits
                        + " age bits, which this release cannot read");
        Trailer trailer =
                new Trailer(identity, body.getInt(), new Digest(body.getLong(), body.getLong()), body.getLong());
        Corrupt.unless(
                trailer.dataPages >= 0 && trailer.pages() == place + 1, "a shard file's trailer gives another length");
        return trailer;
    }
}
