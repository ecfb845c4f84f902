package dev.tercet.graph;

import java.nio.ByteBuffer;

/**
 * The first entry of each data page, kept in memory so that finding an entry costs one read. In the file they follow
 * the data pages, {@link #PER_PAGE} to a page.
 *
 * <pre>
 * fence = key (8 bytes) | neighbour (bits 0-49), and how many entries of that key the page has (bits 50-63)
 * </pre>
 */
final class Fences {
    static final int BYTES_EACH = 16;
    static final int PER_PAGE = (Page.BYTES - Page.CRC_BYTES) / BYTES_EACH;

    private final long[] keys;
    private final long[] tails;

    Fences(int pages) {
        keys = new long[pages];
        tails = new long[pages];
    }

    /** A run takes two bits a number or more, so a page's count fits in 14 bits. */
    static long tail(long neighbour, int leadingEntries) {
        return neighbour | (long) leadingEntries << Sharding.KEY_BITS;
    }

    void read(int fencePage, ByteBuffer body) {
        for (int page = fencePage * PER_PAGE; page < Math.min(keys.length, (fencePage + 1) * PER_PAGE); page++) {
            keys[page] = body.getLong();
            tails[page] = body.getLong();
            Corrupt.unless(
                    keys[page] >= (page == 0 ? 0 : keys[page - 1]) && keys[page] <= Sharding.KEY_MASK,
                    "a file's fences are out of order");
        }
    }

    /** The last page that starts with a smaller key, or -1. The key's row may begin there. */
    int pageBefore(long key) {
        return LongList.lowerBound(keys, 0, keys.length, key) - 1;
    }

    boolean startsWith(int page, long key) {
        return page < keys.length && keys[page] == key;
    }

    /** The only page that can hold the entry, or -1 if it would come before the first. */
    int pageOf(long key, long neighbour) {
        int low = pageBefore(key);
        if (!startsWith(low + 1, key)) {
            return low;
        }
        int high = LongList.lowerBound(keys, low + 1, keys.length, key + 1) - 1;
        while (low < high) {
            int middle = low + high + 1 >>> 1;
            if (neighbour(middle) <= neighbour) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The least neighbour of the key that lies beyond the page. */
    long limit(int page, long key) {
        return startsWith(page + 1, key) ? neighbour(page + 1) : Long.MAX_VALUE;
    }

    int leadingEntries(int page) {
        return (int) (tails[page] >>> Sharding.KEY_BITS);
    }

    private long neighbour(int page) {
        return tails[page] & Sharding.KEY_MASK;
    }
}
