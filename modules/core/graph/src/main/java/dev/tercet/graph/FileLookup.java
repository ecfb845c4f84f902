package dev.tercet.graph;

import java.util.stream.IntStream;

/**
 * Looks many sorted entries up in the shards' files. It first works out every entry's page, so it reads no other, and can
 * read as far ahead as the cache has room. Like {@link Rows}, it takes one step at a time for a whole batch.
 */
final class FileLookup {
    /** Copying a page costs as much as several reads, so an epoch leaves most of that to the {@link Halving}s. */
    private static final int LOOKUPS_PER_COPY = 16;

    private final ShardGroup group;
    private final Entries entries;
    private final boolean withDates;
    private final Probe scratch;
    private final long[] states;
    private final int[] pages;
    private final Prefetch prefetch = new Prefetch();

    /** A batch has <i>pieces</i>, each of which is one row in one page. These say where each one's entries start. */
    private final int[] starts = new int[Rows.BATCH + 1];

    private final long[] addresses = new long[Rows.BATCH];
    /** Each piece's place in the directory of its page, or -1. */
    private final int[] places = new int[Rows.BATCH];

    private int copiesLeft;
    private int size;
    /** The pages of the entries before this one have been asked for. */
    private int wantedEnd;

    private FileLookup(ShardGroup group, Entries entries, boolean withDates, Probe scratch) {
        this.group = group;
        this.entries = entries;
        this.withDates = withDates;
        this.scratch = scratch;
        states = new long[entries.size()];
        pages = new int[entries.size()];
    }

    /** Like {@link Rows#states}, but as the files have them. Half pages answer what they can, and whole ones the rest. */
    static long[] states(ShardGroup group, Entries entries, boolean withDates, Probe scratch) {
        long[] states = new long[entries.size()];
        LongList places = new LongList();
        for (int from = 0, to; from < entries.size(); from = to) {
            to = endOfShard(group, entries, from);
            Shard shard = group.shardOf(entries.key(from));
            if (withDates || !shard.hasHalfPages()) {
                IntStream.range(from, shard.file().dataPages() == 0 ? from : to).forEach(places::add);
            } else {
                shard.halves().lookUp(entries, from, to, states, places);
            }
        }
        FileLookup lookup = new FileLookup(group, entries.select(places), withDates, scratch);
        lookup.copiesLeft = withDates ? 0 : Math.ceilDiv(entries.size(), LOOKUPS_PER_COPY);
        lookup.run();
        for (int i = 0; i < places.size; i++) {
            states[(int) places.values[i]] = lookup.states[i];
        }
        return states;
    }

    static int endOfShard(ShardGroup group, Entries entries, int from) {
        return entries.rowStart(from, group.sharding.firstKey(group.sharding.shardOfKey(entries.key(from)) + 1));
    }

    private void run() {
        for (int i = 0; i < entries.size(); i++) {
            long key = entries.key(i);
            Fences fences = group.shardOf(key).stored().fences;
            pages[i] = fences.pageOf(key, fences.pageBefore(key), entries.neighbour(i));
        }
        for (int from = 0, to; from < entries.size(); from = to) {
            to = endOfShard(group, entries, from);
            inShard(group.shardOf(entries.key(from)), from, to);
        }
    }

    private void inShard(Shard shard, int from, int to) {
        FileRows file = shard.stored();
        int start = from;
        while (start < to && pages[start] < 0) {
            start++;
        }
        for (; start < to; start = starts[size]) {
            if (file.peek(pages[start]) == 0) {
                readAhead(start);
            }
            takeBatch(file, start, to);
            findRows(file);
            prefetchAges();
            readStates();
            for (int piece = 0; piece < size && copiesLeft > 0 && shard.hasHalfPages(); piece++) {
                copiesLeft -= shard.halves().offer(pages[starts[piece]], addresses[piece]) ? 1 : 0;
            }
        }
    }

    /**
     * It goes on into later shards that share the cache, since each batch of reads waits for the disk once. A page may be
     * evicted before its turn. Reading further ahead then would evict the next ones too.
     */
    private void readAhead(int from) {
        PageCache cache = group.shardOf(entries.key(from)).cache();
        int end = from < wantedEnd ? wantedEnd : entries.size();
        int next = from;
        for (;
                next < end
                        && cache.hasRoomAhead()
                        && group.shardOf(entries.key(next)).cache() == cache;
                next++) {
            group.shardOf(entries.key(next)).stored().want(pages[next]);
        }
        wantedEnd = Math.max(wantedEnd, next);
    }

    /** It ends before the next page that must be read, since a read may move the others. */
    private void takeBatch(FileRows file, int from, int to) {
        long address = file.page(pages[from]);
        starts[0] = from;
        addresses[0] = address;
        int count = 1;
        int next = from + 1;
        for (; next < to && count < Rows.BATCH; next++) {
            if (pages[next] != pages[next - 1]) {
                if (file.peek(pages[next]) == 0) {
                    break;
                }
                address = file.page(pages[next]);
            }
            // Each entry is written as the start of a piece, and kept if it is one.
            starts[count] = next;
            addresses[count] = address;
            count += (int) ((entries.key(next - 1) - entries.key(next) | pages[next - 1] - pages[next]) >>> 63);
        }
        starts[count] = next;
        size = count;
    }

    /** Also fetches their runs, and the table that says where their ages lie. */
    private void findRows(FileRows file) {
        for (int piece = 0; piece < size; piece++) {
            addEnds(addresses[piece] + Long.BYTES, addresses[piece] + file.usualDirectoryBytes);
        }
        prefetch.run();
        file.usualDirectoryBytes = Page.runsAt(addresses[0], 0);
        for (int piece = 0; piece < size; piece++) {
            long page = addresses[piece];
            int place = places[piece] = Page.find(page, entries.key(starts[piece]));
            if (place >= 0) {
                long start = page + Page.runsAt(page, place);
                prefetch.add(start, Math.max(start, page + Page.runsAt(page, place + 1)));
                prefetch.add(page + Page.runsAt(page, Page.rows(page)) - Long.BYTES);
            }
        }
        prefetch.run();
    }

    private void prefetchAges() {
        for (int piece = 0; piece < size; piece++) {
            long page = addresses[piece];
            if (places[piece] >= 0) {
                addEnds(page + Page.agesAt(page, places[piece]), page + Page.agesAt(page, places[piece] + 1));
            }
        }
        prefetch.run();
    }

    private void readStates() {
        long[] neighbours = entries.neighbours.values;
        for (int piece = 0; piece < size; piece++) {
            // A row's dates can be found only by passing all before them, and the sweep takes most rows of a page.
            if (withDates && (piece == 0 || addresses[piece] != addresses[piece - 1])) {
                scratch.dates.load(addresses[piece]);
            }
            if (places[piece] >= 0) {
                FileRow.readStatesInPage(
                        addresses[piece],
                        places[piece],
                        neighbours,
                        starts[piece],
                        starts[piece + 1],
                        withDates,
                        scratch,
                        states);
            }
        }
    }

    /** Asks for the words that end at the two places, and one between them. */
    private void addEnds(long start, long end) {
        prefetch.add(start - Long.BYTES);
        prefetch.add((start + end >>> 1) - Long.BYTES);
        prefetch.add(end - Long.BYTES);
    }
}
