package dev.tercet.model.offheap;

/**
 * Brings some {@link Cells} into the processor's cache together. Java has no instruction for that, and in an ordinary
 * loop the processor looks only a few misses ahead. So the addresses are collected first, and then read by a loop that
 * does nothing else. It changes nothing that a program can see. One thread at a time.
 */
public final class Prefetch {
    /** So many lines fit the innermost cache, and outnumber the misses that a core can have under way. */
    public static final int BATCH = 128;

    private final long[] addresses;
    private int size;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long seen;

    /** @param most that will be added in all, which may be more than a batch */
    public Prefetch(int most) {
        addresses = new long[Math.min(BATCH, most)];
    }

    /** At most a batch between two runs. The cells must not be freed before the next. Those in a file are left alone. */
    public void add(Cells cells, long offsetBytes) {
        long address = cells.addressOfWord(offsetBytes >>> 3);
        if (address != 0) {
            addresses[size++] = address;
        }
    }

    public void run() {
        long all = 0;
        for (int i = 0; i < size; i++) {
            all ^= Cells.wordAt(addresses[i]);
        }
        seen = all;
        size = 0;
    }
}
