package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open shard file: what it holds, and where. An <em>entry</em> is a subscriber's key and one neighbour's number, so
 * each edge is two entries, usually in different shards. Immutable, and safe to share among threads.
 *
 * <pre>
 * file = data pages ({@link Page}) | fence pages ({@link Fences}) | {@link Trailer}
 * </pre>
 */
public final class ShardFile {
    /** How many pages a pass through the file reads at a time. */
    static final int BATCH_PAGES = 64;

    interface RowVisitor {
        /**
         * The visitor may change both lists.
         *
         * @param values one for each neighbour
         */
        void visit(long key, LongList neighbours, LongList values);
    }

    private interface PageVisitor {
        void visit(int page, MemorySegment bytes);
    }

    private final int handle;
    private final Trailer trailer;
    private final Fences fences;

    private ShardFile(PageReader reader, int handle, Trailer trailer) {
        this.handle = handle;
        this.trailer = trailer;
        fences = readFences(reader);
    }

    /**
     * Reads the trailer and the fences.
     *
     * @param handle by which the reader knows the file
     * @throws DamagedPageException also for a file that is cut short, whose last page is then no trailer
     */
    public static ShardFile open(PageReader reader, int handle, long fileBytes, Sharding sharding, int shard) {
        int last = Math.toIntExact(Math.max(0, fileBytes / Page.BYTES - 1));
        Trailer trailer = fileBytes < Page.BYTES ? null : readTrailer(reader, handle, last);
        if (trailer == null) {
            throw new DamagedPageException(shard, handle, last);
        }
        Corrupt.unless(
                trailer.identity().sharding().equals(sharding)
                        && trailer.identity().shard() == shard,
                "the file given for shard " + shard + " belongs to another shard or cluster");
        return new ShardFile(reader, handle, trailer);
    }

    public int handle() {
        return handle;
    }

    public FileIdentity identity() {
        return trailer.identity();
    }

    public Digest digest() {
        return trailer.digest();
    }

    /** Two files of one identity have the same bytes if they agree in this. */
    public long fingerprint() {
        return digest().checksum() + trailer.datesHash();
    }

    public int pages() {
        return trailer.pages();
    }

    /** Whether these bytes, from the disk or from a replica, are that page of this file. */
    public boolean isIntact(int page, MemorySegment bytes) {
        return Page.isIntact(bytes, identity().salt(page));
    }

    /** Reads a range of pages from the disk, and returns the damaged ones. */
    public List<Integer> scrub(PageReader reader, int fromPage, int toPage) {
        List<Integer> damaged = new ArrayList<>();
        read(reader, fromPage, toPage, (page, bytes) -> {
            if (!isIntact(page, bytes)) {
                damaged.add(page);
            }
        });
        return damaged;
    }

    boolean hasDates() {
        return trailer.datesHash() != 0;
    }

    int dataPages() {
        return trailer.dataPages();
    }

    Fences fences() {
        return fences;
    }

    void requireIntact(int page, MemorySegment bytes) {
        if (!isIntact(page, bytes)) {
            throw new DamagedPageException(identity().shard(), handle, page);
        }
    }

    /** Visits, in order, the rows in a range of data pages, with their dates faded. A row that spans pages comes in pieces. */
    void scan(PageReader reader, int fromPage, int toPage, Dates kept, RowVisitor visitor) {
        Probe scratch = new Probe();
        scratch.dates.kept = kept;
        read(reader, fromPage, toPage, (page, bytes) -> {
            requireIntact(page, bytes);
            visitRows(bytes, scratch, visitor);
        });
    }

    /** @param bytes an intact data page in native memory */
    static void visitRows(MemorySegment bytes, Probe scratch, RowVisitor visitor) {
        long page = bytes.address();
        LongList neighbours = scratch.unpacked;
        scratch.dates.load(page);
        for (int row = 0; row < Page.rows(page); row++) {
            neighbours.size = 0;
            Page.loadRuns(page, row, scratch.runs);
            while (scratch.runs.next()) {
                scratch.runs.unpack(neighbours);
            }
            Page.readValues(page, row, neighbours.size, scratch.dates, scratch.values);
            visitor.visit(Page.key(page, row), neighbours, scratch.values);
        }
    }

    private Fences readFences(PageReader reader) {
        LongList words = new LongList();
        read(reader, dataPages(), pages() - 1, (page, bytes) -> {
            requireIntact(page, bytes);
            ByteBuffer body = Page.body(bytes);
            for (int i = 0; i < 2 * Fences.PER_PAGE && words.size < 2L * dataPages(); i++) {
                words.add(body.getLong());
            }
        });
        return new Fences(words, identity());
    }

    private void read(PageReader reader, int fromPage, int toPage, PageVisitor visitor) {
        try (NativeBlock buffer = new NativeBlock(BATCH_PAGES, Page.BYTES)) {
            for (int start = fromPage; start < toPage; start += BATCH_PAGES) {
                List<PageReader.Read> batch = new ArrayList<>();
                for (int page = start; page < Math.min(toPage, start + BATCH_PAGES); page++) {
                    batch.add(new PageReader.Read(handle, page, buffer.page(page - start)));
                }
                reader.readInOrder(batch);
                batch.forEach(read -> visitor.visit(read.page(), read.into()));
            }
        }
    }

    private static @Nullable Trailer readTrailer(PageReader reader, int handle, int page) {
        try (NativeBlock buffer = new NativeBlock(1, Page.BYTES)) {
            reader.read(List.of(new PageReader.Read(handle, page, buffer.page(0))));
            return Trailer.read(buffer.page(0), page);
        }
    }
}
