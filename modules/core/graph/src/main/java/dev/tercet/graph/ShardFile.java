package dev.tercet.graph;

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
         * @param neighbours which the visitor may change
         * @param ages for the last neighbours, which have them: the neighbour, followed by the bits of its age
         */
        void visit(long key, LongList neighbours, LongList ages);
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

    /** Visits, in order, the rows in a range of data pages. A row that spans pages comes in pieces. */
    void scan(PageReader reader, int fromPage, int toPage, RowVisitor visitor) {
        RunReader runs = new RunReader();
        LongList neighbours = new LongList();
        LongList ages = new LongList();
        read(reader, fromPage, toPage, (page, bytes) -> {
            requireIntact(page, bytes);
            visitRows(bytes, runs, neighbours, ages, visitor);
        });
    }

    /** @param bytes an intact data page in native memory; the next three are scratch space */
    static void visitRows(MemorySegment bytes, RunReader runs, LongList neighbours, LongList ages, RowVisitor visitor) {
        for (int row = 0; row < Page.rows(bytes.address()); row++) {
            neighbours.size = 0;
            Page.loadRuns(bytes.address(), row, runs);
            while (runs.next()) {
                runs.unpack(neighbours);
            }
            int agesAt = Page.agesAt(bytes.address(), row);
            int agesEnd = Page.agesAt(bytes.address(), row + 1);
            ages.size = 0;
            for (int fromEnd = Math.min(neighbours.size, agesEnd - agesAt); fromEnd > 0; fromEnd--) {
                ages.add(neighbours.values[neighbours.size - fromEnd] << Ages.BITS
                        | Page.age(bytes.address(), agesAt, agesEnd, fromEnd));
            }
            visitor.visit(Page.key(bytes.address(), row), neighbours, ages);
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
                reader.read(batch);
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
