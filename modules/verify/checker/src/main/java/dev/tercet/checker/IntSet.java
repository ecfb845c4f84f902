package dev.tercet.checker;

import java.util.function.IntConsumer;

/** A set of non-negative ints, by open addressing. Boxed sets would not hold a half-hour run. */
final class IntSet {
    /** Each holds its value plus one, or 0. */
    private int[] slots = new int[4];

    private int size;

    int size() {
        return size;
    }

    boolean contains(int value) {
        return slots[slotOf(value)] != 0;
    }

    void add(int value) {
        if (contains(value)) {
            return;
        }
        slots[slotOf(value)] = value + 1;
        if (++size * 4L > slots.length * 3L) {
            int[] old = slots;
            slots = new int[2 * old.length];
            for (int held : old) {
                if (held != 0) {
                    slots[slotOf(held - 1)] = held;
                }
            }
        }
    }

    /** The values behind it are put in again, so that no search ends at the gap. */
    void remove(int value) {
        int slot = slotOf(value);
        size -= slots[slot] == 0 ? 0 : 1;
        slots[slot] = 0;
        while (slots[slot = (slot + 1) % slots.length] != 0) {
            int held = slots[slot];
            slots[slot] = 0;
            slots[slotOf(held - 1)] = held;
        }
    }

    void forEach(IntConsumer action) {
        for (int held : slots) {
            if (held != 0) {
                action.accept(held - 1);
            }
        }
    }

    /** A hub's contacts are erased in the order of a multiplicative hash. With a like one here, the rest would pile up. */
    private int slotOf(int value) {
        int mixed = value * 0x85EBCA6B;
        int slot = (mixed ^ mixed >>> 15) * 0xC2B2AE35 >>> Integer.numberOfLeadingZeros(slots.length - 1);
        while (slots[slot] != 0 && slots[slot] != value + 1) {
            slot = (slot + 1) % slots.length;
        }
        return slot;
    }
}
