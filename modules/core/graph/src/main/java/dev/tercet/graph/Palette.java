package dev.tercet.graph;

/**
 * Shortens edits (see {@link Value}) to <i>tags</i> of 14 bits, which fit beside a neighbour in one word. A {@link Delta}
 * lasts some hours at most, so its edits seldom have more than a few hundred pairs of date and age.
 *
 * <p>An edit that sets no date is its own tag. Any other has its place in this list around the bit that flips presence.
 */
final class Palette {
    private static final int TAG_BITS = Long.SIZE - Sharding.KEY_BITS;
    private static final int CAPACITY = ((1 << TAG_BITS - Ages.BITS - 1) - 1) << Ages.BITS;

    private final LongList edits = new LongList(0);

    /** By hash, with linear probing: 1 more than an edit's place in the list, or 0. Common edits must seldom collide. */
    private char[] places = new char[256];

    /** How many more edits it can take. */
    int room() {
        return CAPACITY - edits.size;
    }

    /** There must be room, unless it has the edit already. */
    long tagOf(long edit) {
        if (edit < Value.SETS_DATE) {
            return edit;
        }
        int place = placeOf(edit & ~Value.FLIPS);
        return (1L + (place >>> Ages.BITS)) << Ages.BITS + 1 | edit & Value.FLIPS | place & Ages.MASK;
    }

    long editOf(long tag) {
        return tag < Value.SETS_DATE
                ? tag
                : edits.values[(int) ((tag >>> Ages.BITS + 1) - 1 << Ages.BITS | tag & Ages.MASK)] | tag & Value.FLIPS;
    }

    private int placeOf(long edit) {
        int slot = slotOf(edit);
        return places[slot] != 0 ? places[slot] - 1 : add(edit, slot);
    }

    private int add(long edit, int slot) {
        edits.add(edit);
        places[slot] = (char) edits.size;
        if (4 * edits.size > places.length) {
            places = new char[2 * places.length];
            for (int place = 0; place < edits.size; place++) {
                places[slotOf(edits.values[place])] = (char) (place + 1);
            }
        }
        return edits.size - 1;
    }

    private int slotOf(long edit) {
        int slot = (int) (edit * 0x9e3779b97f4a7c15L >>> 48) & places.length - 1;
        while (places[slot] != 0 && edits.values[places[slot] - 1] != edit) {
            slot = slot + 1 & places.length - 1;
        }
        return slot;
    }
}
