package dev.tercet.graph;

import dev.tercet.graph.Excerpt.Place;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass through a shard file of which any pages may be damaged. It needs neither the fences nor the trailer. */
public final class DamagedFile {
    private static final Place END = new Place(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Whatever entries lay strictly between these two are lost. */
    record Hole(Place after, Place before) {
        boolean overlaps(Hole other) {
            return after.compareTo(other.before) < 0 && other.after.compareTo(before) < 0;
        }
    }

    interface Visitor {
        void entry(long key, long neighbour, long value);
    }

    private final FileIdentity identity;
    private final @Nullable Trailer trailer;
    private final int dataPages;
    private final Visitor visitor;
    private final List<Hole> holes = new ArrayList<>();
    private Place last = new Place(-1, 0);
    private boolean isInHole;
    private int nextPage;

    /** @param pages as many as the file has, which may be fewer than it had */
    DamagedFile(FileIdentity identity, int pages, byte[] lastPage, Visitor visitor) {
        Trailer found = Trailer.read(MemorySegment.ofArray(lastPage), pages - 1);
        this.identity = identity;
        this.visitor = visitor;
        this.trailer = found != null && found.identity().equals(identity) ? found : null;
        // Without a trailer, only the pages that would hold data even if the file had lost nothing are sure to.
        this.dataPages =
                trailer != null ? trailer.dataPages() : pages - 1 - Math.ceilDiv(pages - 1, Fences.PER_PAGE + 1);
    }

    /** It must be given so many pages from the start of the file, in order. */
    public int dataPages() {
        return dataPages;
    }

    public void read(byte[] pages) {
        try (NativeBlock buffer = new NativeBlock(1, Page.BYTES)) {
            MemorySegment page = buffer.page(0);
            for (int at = 0; at < pages.length; at += Page.BYTES) {
                page.copyFrom(MemorySegment.ofArray(pages).asSlice(at, Page.BYTES));
                if (identity.isIntact(nextPage++, page)) {
                    ShardFile.visitRows(page, new Probe(), this::visit);
                } else {
                    isInHole = true;
                }
            }
        }
    }

    /** Ascending. Unless the trailer says where the data ends, all after the last entry counts as lost. */
    List<Hole> holes() {
        List<Hole> all = new ArrayList<>(holes);
        if (isInHole || trailer == null) {
            all.add(new Hole(last, END));
        }
        return all;
    }

    @Nullable
    Digest digest() {
        return trailer == null ? null : trailer.digest();
    }

    private void visit(long key, LongList neighbours, LongList values) {
        if (isInHole) {
            holes.add(new Hole(last, new Place(key, neighbours.values[0])));
            isInHole = false;
        }

        for (int i = 0; i < neighbours.size; i++) {
            visitor.entry(key, neighbours.values[i], values.values[i]);
        }
        last = new Place(key, neighbours.values[neighbours.size - 1]);
    }
}
