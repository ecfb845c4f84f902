package dev.tercet.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps verified pages off the heap within a fixed budget, and evicts by the clock algorithm. With a budget as large as
 * the files, every page is read once and then stays. For one thread at a time.
 *
 * <p>Callers first say which pages they {@link #want}, so that the missing ones are read as one batch. That is only a
 * hint: {@link #page} reads whatever is still missing, and so no result depends on the cache.
 */
public final class PageCache implements AutoCloseable {
    private static final int MIN_FRAMES = 2;
    private static final int MAX_PAGES_AHEAD = 512;
    /** A page, and its cells in the five arrays below. */
    private static final int FRAME_BYTES = Page.BYTES + 8 + 4 + 1 + 1 + 1;

    /** Which frame holds each of a file's data pages. */
    static final class Table {
        private static final int ABSENT = -1;

        final ShardFile file;
        private final int[] frames;

        Table(ShardFile file) {
            this.file = file;
            frames = new int[file.dataPages()];
            Arrays.fill(frames, ABSENT);
        }
    }

    private final PageReader reader;
    private final Frames memory = new Frames();
    private @Nullable Table[] owners = {};
    private int[] pages = {};
    private boolean[] used = {};
    /** Frames that wait for their read, and so may be neither evicted nor served. */
    private boolean[] loading = {};

    /** Frames that were {@linkplain #readEarly read early}, and that no epoch has used yet. */
    private boolean[] early = {};

    private int earlyFrames;
    private boolean isReadingEarly;

    private final LongList queue = new LongList();
    private int hand;
    /** No earlier frame is free. */
    private int firstFree;

    private long reads;

    public PageCache(PageReader reader, long budgetBytes) {
        this.reader = reader;
        resize(budgetBytes);
    }

    /** A large cache keeps nearly all the pages that still fit. */
    public void resize(long budgetBytes) {
        int frames = Math.toIntExact(budgetBytes / FRAME_BYTES);
        if (frames < MIN_FRAMES) {
            throw new IllegalArgumentException("a page cache needs " + MIN_FRAMES * FRAME_BYTES + " bytes or more");
        }
        if (frames != pages.length) {
            setFrames(frames);
        }
    }

    /** What the cache takes when it is full, which is never more than its budget. */
    public long bytes() {
        return (long) pages.length * FRAME_BYTES;
    }

    /** How many pages it has read so far. */
    public long reads() {
        return reads;
    }

    @Override
    public void close() {
        setFrames(0);
    }

    /** The hint is ignored once half of the frames are waiting, since more would only evict each other. */
    void want(Table table, int page) {
        if (table.frames[page] != Table.ABSENT) {
            used[table.frames[page]] = true;
        } else if (queue.size < pages.length / 2) {
            enqueue(table, page);
        }
    }

    /**
     * Runs some work that wants pages for a later epoch, and reads them. It does nothing while half of the frames hold such
     * pages, since more would be evicted before their turn.
     */
    void readEarly(Runnable work) {
        if (earlyFrames < pages.length / 2) {
            isReadingEarly = true;
            try {
                work.run();
                if (queue.size > 0) {
                    fetch();
                }
            } finally {
                isReadingEarly = false;
            }
        }
    }

    /** Pages that are read ahead must not evict each other, or those in use, before their turn comes. */
    boolean hasRoomAhead() {
        return queue.size < Math.min(MAX_PAGES_AHEAD, pages.length / 4);
    }

    /** The page's address, which holds until the next call of this cache. */
    long page(Table table, int page) {
        if (table.frames[page] == Table.ABSENT) {
            if (queue.size > pages.length / 2) {
                // Only a batch that failed can have left so many frames waiting.
                fetch();
            }
            enqueue(table, page);
        }
        int frame = table.frames[page];
        if (loading[frame]) {
            fetch();
            // A damaged page fails only the caller that needs it, not one that happened to share its batch.
            if (table.frames[page] == Table.ABSENT) {
                throw new DamagedPageException(table.file.identity().shard(), table.file.handle(), page);
            }
        }
        used[frame] = true;
        if (early[frame] && !isReadingEarly) {
            setEarly(frame, false);
        }
        return memory.address(frame);
    }

    /** Reads nothing, and does not count as a use. Zero if the page is absent. */
    long peek(Table table, int page) {
        int frame = table.frames[page];
        return frame == Table.ABSENT || loading[frame] ? 0 : memory.address(frame);
    }

    /** Frees the frames of a file that is no longer in use. */
    void forget(Table table) {
        for (int frame : table.frames) {
            if (frame != Table.ABSENT) {
                free(frame);
            }
        }
    }

    private void setFrames(int count) {
        for (int i = 0; i < queue.size; i++) {
            free((int) queue.values[i]);
            loading[(int) queue.values[i]] = false;
        }
        queue.size = 0;
        int kept = memory.keptBy(count);
        for (int frame = kept; frame < pages.length; frame++) {
            vacate(frame);
        }
        firstFree = Math.min(firstFree, kept);
        hand = hand < count ? hand : 0;
        memory.resize(count);
        owners = Arrays.copyOf(owners, count);
        pages = Arrays.copyOf(pages, count);
        used = Arrays.copyOf(used, count);
        loading = Arrays.copyOf(loading, count);
        early = Arrays.copyOf(early, count);
    }

    private void enqueue(Table table, int page) {
        if (pages.length == 0) {
            throw new IllegalStateException("the page cache is closed");
        }
        while (firstFree < pages.length && (owners[firstFree] != null || loading[firstFree])) {
            firstFree++;
        }
        int frame = firstFree < pages.length ? firstFree : evict();
        owners[frame] = table;
        pages[frame] = page;
        loading[frame] = true;
        setEarly(frame, isReadingEarly);
        table.frames[page] = frame;
        queue.add(frame);
    }

    private int evict() {
        while (used[hand] || loading[hand]) {
            used[hand] = false;
            advanceHand();
        }
        int frame = hand;
        vacate(frame);
        advanceHand();
        return frame;
    }

    private void fetch() {
        List<PageReader.Read> batch = new ArrayList<>(queue.size);
        for (int i = 0; i < queue.size; i++) {
            int frame = (int) queue.values[i];
            Table owner = owners[frame];
            if (owner != null) {
                batch.add(new PageReader.Read(owner.file.handle(), pages[frame], memory.prepare(frame)));
            }
        }
        // If the reader throws, the frames stay queued, and the next miss asks for them again.
        reader.read(batch);
        reads += batch.size();
        for (int i = 0; i < queue.size; i++) {
            int frame = (int) queue.values[i];
            Table owner = owners[frame];
            loading[frame] = false;
            if (owner != null && !owner.file.isIntact(pages[frame], memory.prepare(frame))) {
                free(frame);
            }
        }
        queue.size = 0;
    }

    private void free(int frame) {
        vacate(frame);
        firstFree = Math.min(firstFree, frame);
    }

    private void vacate(int frame) {
        Table owner = owners[frame];
        if (owner != null) {
            owner.frames[pages[frame]] = Table.ABSENT;
        }
        owners[frame] = null;
        used[frame] = false;
        setEarly(frame, false);
    }

    private void setEarly(int frame, boolean isEarly) {
        earlyFrames += Boolean.compare(isEarly, early[frame]);
        early[frame] = isEarly;
    }

    private void advanceHand() {
        hand = hand + 1 == pages.length ? 0 : hand + 1;
    }
}
