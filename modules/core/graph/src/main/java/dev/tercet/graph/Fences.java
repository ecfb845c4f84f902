package dev.tercet.graph;

/**
 * The first entry of each data page, kept in memory so that finding an entry costs one read. In the file they follow
 * the data pages, {@link #PER_PAGE} to a page.
 *
 * <pre>
 * fence = key (8 bytes) | neighbour (bits 0-49), and how many entries of that key the page has (bits 50-63)
 * </pre>
 */
final class Fences {
    private static final int BYTES_EACH = 16;
    static final int PER_PAGE = (Page.BYTES - Page.CRC_BYTES) / BYTES_EACH;

    private final long[] keys;
    private final long[] tails;
    private final KeyIndex index;

    /** @param words as they are in the file */
    Fences(LongList words, FileIdentity identity) {
        keys = new long[words.size / 2];
        tails = new long[keys.length];
        for (int page = 0; page < keys.length; page++) {
            keys[page] = words.values[2 * page];
            tails[page] = words.values[2 * page + 1];
            Corrupt.unless(
                    keys[page] >= (page == 0 ? 0 : keys[page - 1]) && keys[page] <= Sharding.KEY_MASK,
                    "a file's fences are out of order");
        }
        index = new KeyIndex(
                keys,
                identity.sharding().firstKey(identity.shard()),
                identity.sharding().firstKey(identity.shard() + 1));
    }

    long bytes() {
        return (long) keys.length * BYTES_EACH + index.bytes();
    }

    /** A run takes two bits a number or more, so a page's count fits in 14 bits. */
    static long tail(long neighbour, int leadingEntries) {
        return neighbour | (long) leadingEntries << Sharding.KEY_BITS;
    }

    /** The last page that starts with a smaller key, or -1. The key's row may begin there. */
    int pageBefore(long key) {
        return index.lowerBound(key) - 1;
    }

    boolean startsWith(int page, long key) {
        return page < keys.length && keys[page] == key;
    }

    /** The last of the row's first pages, which begin with the page before. */
    int lastAhead(long key, int pageBefore, int mostPages) {
        int last = pageBefore;
        while (last + 1 - pageBefore < mostPages && startsWith(last + 1, key)) {
            last++;
        }
        return last;
    }

    /** The only page that can hold the entry, or -1 if it would come before the first. */
    int pageOf(long key, int pageBefore, long neighbour) {
        int low = pageBefore;
        if (!startsWith(low + 1, key)) {
            return low;
        }
        int high = pageBefore(key + 1);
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
