package dev.tercet.experiments.flink;

import java.io.Serializable;
import java.util.Arrays;

/**
 * Sets of dense ids in one array of ints. A set is named by a long: its offset, and below that its size. Up to 64 ids
 * are kept sorted; more are hashed, at most half full. Outgrown blocks are reused.
 */
final class Neighbours implements Serializable {
    private static final int MAX_SORTED = 64;

    private int[] pool = new int[1024];
    private int[] freeByLog = new int[Integer.SIZE];
    private int used = 1;

    static int size(long set) {
        return (int) set;
    }

    int touch(long set) {
        return pool[offset(set)];
    }

    /** Adds an id that is not there, and returns the set's new name. */
    long add(long set, int id) {
        int size = size(set);
        int offset = capacity(size + 1) == capacity(size) ? offset(set) : move(set);
        if (size >= MAX_SORTED) {
            pool[seek(offset, capacity(size + 1), id)] = id;
        } else {
            int at = offset + size;
            for (; at > offset && pool[at - 1] > id; at--) {
                pool[at] = pool[at - 1];
            }
            pool[at] = id;
        }
        return (long) offset << 32 | size + 1;
    }

    /** Writes the ids in both sets to {@code common}, which must outsize the smaller's capacity. Returns how many. */
    int intersect(long smaller, long larger, int[] common) {
        int found = 0;
        int i = offset(smaller);
        if (size(larger) <= MAX_SORTED) {
            int iEnd = i + size(smaller);
            for (int j = offset(larger), jEnd = j + size(larger); i < iEnd && j < jEnd; ) {
                int difference = pool[i] - pool[j];
                common[found] = pool[i];
                int iSteps = difference - 1 >>> 31;
                int jSteps = ~difference >>> 31;
                found += iSteps & jSteps;
                i += iSteps;
                j += jSteps;
            }
            return found;
        }
        // Squeezing out the empty slots first spares the probing loop a branch that cannot be predicted.
        int ids = 0;
        for (int end = i + (size(smaller) > MAX_SORTED ? capacity(size(smaller)) : size(smaller)); i < end; i++) {
            common[ids] = pool[i];
            ids += -pool[i] >>> 31;
        }
        int offset = offset(larger);
        int capacity = capacity(size(larger));
        for (int k = 0; k < ids; k++) {
            common[k] = pool[seek(offset, capacity, common[k])];
        }
        for (int k = 0; k < ids; k++) {
            int id = common[k];
            common[found] = id;
            found += -id >>> 31;
        }
        return found;
    }

    Neighbours copy() {
        Neighbours copy = new Neighbours();
        copy.pool = pool.clone();
        copy.freeByLog = freeByLog.clone();
        copy.used = used;
        return copy;
    }

    static int capacity(int size) {
        int fitting = size <= 1 ? size : 2 * Integer.highestOneBit(size - 1);
        return size > MAX_SORTED ? 2 * fitting : fitting;
    }

    private static int offset(long set) {
        return (int) (set >>> 32);
    }

    private int seek(int offset, int capacity, int id) {
        int slot = id * 0x9e3779b9 >>> Integer.numberOfLeadingZeros(capacity - 1);
        while (pool[offset + slot] != 0 && pool[offset + slot] != id) {
            slot = (slot + 1) & (capacity - 1);
        }
        return offset + slot;
    }

    private int move(long set) {
        int size = size(set);
        int from = offset(set);
        int to = allocate(capacity(size + 1));
        if (size < MAX_SORTED) {
            System.arraycopy(pool, from, pool, to, size);
        } else {
            for (int at = from; at < from + capacity(size); at++) {
                if (pool[at] != 0) {
                    pool[seek(to, capacity(size + 1), pool[at])] = pool[at];
                }
            }
        }
        if (size > 0) {
            int log = Integer.numberOfTrailingZeros(capacity(size));
            pool[from] = freeByLog[log];
            freeByLog[log] = from;
        }
        return to;
    }

    private int allocate(int capacity) {
        int log = Integer.numberOfTrailingZeros(capacity);
        int offset = freeByLog[log];
        if (offset != 0) {
            freeByLog[log] = pool[offset];
            if (capacity > MAX_SORTED) {
                Arrays.fill(pool, offset, offset + capacity, 0);
            }
            return offset;
        }
        offset = used;
        used += capacity;
        if (used > pool.length) {
            pool = Arrays.copyOf(pool, used + used / 4);
        }
        return offset;
    }
}
