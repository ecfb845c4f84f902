package dev.tercet.kernel;

import java.util.List;

/** One thread's means of putting (key, entry) pairs into one shard at a time. */
final class Writer {
    /** A pair with this entry says only that the key's row will be read in this epoch. */
    static final long READ_ONLY = 0;

    private static final int BITS_PER_PAIR = 32;

    private final BigRows bigRows;
    private final Prefetch prefetch = new Prefetch();
    private final Pairs pairs = new Pairs();
    private final Pairs noted = new Pairs();
    /** (index in pairs, block) for each put to a long row, which waits for cache misses of its own. */
    private final Pairs waiting = new Pairs();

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

    void take(long[] longs) {
        pairs.clear();
        pairs.addAll(longs, 0, longs.length);
    }

    /**
     * Drops the read-only pairs, and marks as fresh the entries of rows that have several edges in this epoch. Any other
     * row is read only for its one new edge, so its entry can be settled at once.
     *
     * @return the pairs that must be put again, as settled, when the epoch is over
     */
    long[] markFresh() {
        long[] longs = pairs.longs;
        int places = (int) Math.min(1 << 24, pairs.length / 2L * BITS_PER_PAIR);
        long[] once = new long[places / Long.SIZE + 1];
        long[] twice = new long[once.length];
        for (int i = 0; i < pairs.length; i += 2) {
            int place = Keys.place(longs[i], places);
            twice[place >>> 6] |= once[place >>> 6] & 1L << place;
            once[place >>> 6] |= 1L << place;
        }
        noted.clear();
        int length = 0;
        for (int i = 0; i < pairs.length; i += 2) {
            long key = longs[i];
            long entry = longs[i + 1];
            int place = Keys.place(key, places);
            if ((twice[place >>> 6] >>> place & 1) != 0 && entry != READ_ONLY) {
                noted.add(key, entry);
                entry = Entry.of(Entry.number(entry), Entry.FRESH);
            }
            longs[length] = key;
            longs[length + 1] = entry;
            length += 2 * Long.signum(entry);
        }
        pairs.length = length;
        return noted.toArray();
    }

    /** Puts the pairs in hand. Returns those whose state was at least {@code notedFrom} before, valid until the next call. */
    Pairs put(Shard shard, int notedFrom) {
        noted.clear();
        long[] longs = pairs.longs;
        for (int from = 0; from < pairs.length; from += 2 * Table.GROUP) {
            int to = Math.min(pairs.length, from + 2 * Table.GROUP);
            prefetchBuckets(shard, from, to);
            for (int i = from; i < to; i += 2) {
                long before = shard.putShort(longs[i], longs[i + 1]);
                if (before > Entry.ABSENT) {
                    waiting.add(i, before);
                } else if (before >= notedFrom) {
                    noted.add(longs[i], longs[i + 1]);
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
            if (shard.putLong(pairs.longs[i], pairs.longs[i + 1]) >= notedFrom) {
                noted.add(pairs.longs[i], pairs.longs[i + 1]);
            }
        }
        waiting.clear();
    }
}
