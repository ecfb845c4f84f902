package dev.tercet.kernel;

import java.util.List;

/** One thread's means of putting (key, entry) pairs into one shard at a time. */
final class Writer {
    /** A pair with this entry says only that the key's row will be read in this epoch. */
    static final long READ_ONLY = 0;

    private final BigRows bigRows;
    private final Prefetch prefetch = new Prefetch();
    private final Pairs pairs = new Pairs();
    private final Pairs noted = new Pairs();
    /** (index in pairs, block) for each put to a long row, which waits for cache misses of its own. */
    private final Pairs waiting = new Pairs();

    private final FreshEntries fresh = new FreshEntries();

    Writer(BigRows bigRows) {
        this.bigRows = bigRows;
    }

    /** Takes up the shard's pairs from each of the bins in turn. Returns whether there are any. */
    boolean gather(List<Bins> all, int shard) {
        pairs.clear();
        for (Bins bins : all) {
            bins.copyTo(pairs, shard);
        }
        return pairs.length > 0;
    }

    /** Puts the pairs in hand as an epoch's, and returns what {@link #settle} must be given when the epoch is over. */
    FreshEntries.Unsettled putEpoch(Shard shard) {
        if (put(shard, Entry.SIFTED).length != pairs.length) {
            throw new IllegalStateException("an edge was applied twice");
        }
        return fresh.unsettled();
    }

    void settle(Shard shard, FreshEntries.Unsettled unsettled) {
        for (long cell : unsettled.cells()) {
            Entry.settle(cell);
        }
        pairs.clear();
        pairs.addAll(unsettled.pairs(), 0, unsettled.pairs().length);
        put(shard, Integer.MAX_VALUE);
    }

    /**
     * Marks the entries for busy rows as fresh. Drops the read-only pairs, and those still marked as sifted, which
     * {@link Intersector} settles while it has their row in cache.
     */
    void markFresh(int shard, BusyRows busy) {
        busy.find(shard, pairs);
        long[] longs = pairs.longs;
        int length = 0;
        for (int i = 0; i < pairs.length; i += 2) {
            long key = longs[i];
            long entry = longs[i + 1];
            if (busy.has(key) && entry != READ_ONLY) {
                entry = Entry.of(Entry.number(entry), Entry.FRESH);
            }
            longs[length] = key;
            longs[length + 1] = entry;
            length += 2 * (Long.signum(entry) & Integer.signum(Entry.SIFTED - Entry.state(entry)));
        }
        pairs.length = length;
    }

    /**
     * Puts the pairs in hand. Returns those whose state was at least {@code notedFrom} before, valid until the next
     * call.
     */
    Pairs put(Shard shard, int notedFrom) {
        noted.clear();
        fresh.clear();
        long[] longs = pairs.longs;
        for (int from = 0; from < pairs.length; from += 2 * Table.GROUP) {
            int to = Math.min(pairs.length, from + 2 * Table.GROUP);
            prefetchBuckets(shard, from, to);
            for (int i = from; i < to; i += 2) {
                long before = shard.putShort(longs[i], longs[i + 1]);
                if (before > Entry.ABSENT) {
                    waiting.add(i, before);
                    continue;
                }
                if (before >= notedFrom) {
                    noted.add(longs[i], longs[i + 1]);
                }
                if (Entry.state(longs[i + 1]) == Entry.FRESH) {
                    fresh.putAgain(longs[i], longs[i + 1]);
                }
            }
            putWaiting(shard, notedFrom);
        }
        return noted;
    }

    int size() {
        return pairs.length / 2;
    }

    private void prefetchBuckets(Shard shard, int from, int to) {
        for (int i = from; i < to; i += 2) {
            shard.prefetchIndex(pairs.longs[i], prefetch);
        }
        prefetch.run();
        for (int i = from; i < to; i += 2) {
            shard.prefetchBucket(pairs.longs[i], prefetch);
        }
        prefetch.run();
    }

    private void putWaiting(Shard shard, int notedFrom) {
        for (int w = 0; w < waiting.length; w += 2) {
            prefetch.add(waiting.longs[w + 1]);
        }
        prefetch.run();
        for (int w = 0; w < waiting.length; w += 2) {
            long entry = pairs.longs[(int) waiting.longs[w] + 1];
            prefetch.add(bigRows.home(waiting.longs[w + 1], entry));
            prefetch.add(bigRows.filterWord(waiting.longs[w + 1], entry));
        }
        prefetch.run();
        for (int w = 0; w < waiting.length; w += 2) {
            int i = (int) waiting.longs[w];
            long key = pairs.longs[i];
            long entry = pairs.longs[i + 1];
            long slot = bigRows.seek(waiting.longs[w + 1], entry);
            int before = bigRows.put(waiting.longs[w + 1], slot, entry);
            if (before == BigRows.NO_ROOM) {
                long block = shard.growLong(key, entry);
                redirect(w, block);
                fresh.grown(key);
                slot = bigRows.seek(block, entry);
                before = bigRows.put(block, slot, entry);
            }
            if (before >= notedFrom) {
                noted.add(key, entry);
            }
            if (Entry.state(entry) == Entry.FRESH) {
                fresh.placed(key, entry, slot);
            }
        }
        waiting.clear();
    }

    /** Points this waiting put, and the later ones to the same row, at the row's new block. */
    private void redirect(int from, long block) {
        long freed = waiting.longs[from + 1];
        for (int w = from; w < waiting.length; w += 2) {
            if (waiting.longs[w + 1] == freed) {
                waiting.longs[w + 1] = block;
            }
        }
    }
}
