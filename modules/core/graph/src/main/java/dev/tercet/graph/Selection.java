package dev.tercet.graph;

/**
 * Writes sorted entries for a reader that has most of them already, among some sorted <i>candidates</i>. Those are named
 * by how many candidates are skipped before each, in a Rice code. That takes at most about a bit for each candidate, and
 * nothing if none is skipped.
 *
 * <pre>
 * selection = count | if that is not 0: first place | skipped in all | if that is not 0: bytes | codes
 *           | count of the other entries | list of their keys | list of their neighbours
 * code      = a 0 for each unit of the skip's upper bits | 1 | its lower bits
 * </pre>
 */
final class Selection {
    private Selection() {}

    static void write(Wire.Writer out, Entries candidates, Entries entries) {
        int[] places = new int[entries.size()];
        Entries others = new Entries();
        int count = 0;
        int next = 0;
        // Whether a candidate is skipped cannot be predicted, so only an entry that is no candidate takes a branch.
        for (int place = entries.size() == 0 ? 0 : candidates.rowStart(0, entries.key(0));
                next < entries.size() && place < candidates.size(); ) {
            long ahead = 2 * (candidates.key(place) - entries.key(next))
                    + Long.signum(candidates.neighbour(place) - entries.neighbour(next));
            if (ahead > 0) {
                others.add(entries.key(next), entries.neighbour(next++));
            } else {
                int isSame = (int) (ahead >> 63) + 1;
                places[count] = place++;
                count += isSame;
                next += isSame;
            }
        }
        others.addAll(entries, next, entries.size());
        writePlaces(out.varint(count), places, count);
        out.varint(others.size())
                .list(others.keys.values, 0, others.size())
                .list(others.neighbours.values, 0, others.size());
    }

    /** Other candidates than the writer's give other entries, or CORRUPT. */
    static Entries read(Wire.Reader in, Entries candidates) {
        int count = in.varint();
        Corrupt.unless(count <= candidates.size(), "more entries are selected than there are");
        Entries named = new Entries(count);
        if (count > 0) {
            readNamed(in, candidates, count, named);
        }
        int otherCount = in.varint();
        Entries others = new Entries();
        in.list(otherCount, others.keys);
        in.list(otherCount, others.neighbours);
        return Entries.merge(named, others);
    }

    private static void writePlaces(Wire.Writer out, int[] places, int count) {
        if (count == 0) {
            return;
        }
        int skipped = places[count - 1] - places[0] - (count - 1);
        out.varint(places[0]).varint(skipped);
        if (skipped == 0) {
            return;
        }
        int lowBits = lowBits(count, skipped);
        byte[] codes =
                new byte[(int) (((long) count * (lowBits + 1) + (skipped >>> lowBits)) / Byte.SIZE) + Wire.PADDING];
        long at = 0;
        for (int i = 1; i < count; i++) {
            long skip = places[i] - places[i - 1] - 1L;
            at += skip >>> lowBits;
            Wire.addBits(codes, at, (skip & (1L << lowBits) - 1) << 1 | 1);
            at += lowBits + 1;
        }
        int length = (int) Math.ceilDiv(at, Byte.SIZE);
        out.varint(length).bytes(codes, length);
    }

    private static void readNamed(Wire.Reader in, Entries candidates, int count, Entries named) {
        int first = in.varint();
        int skipped = in.varint();
        long end = (long) first + count + skipped;
        Corrupt.unless(end <= candidates.size(), "an entry is selected that is not there");
        if (skipped == 0) {
            named.addAll(candidates, first, first + count);
            return;
        }
        int lowBits = lowBits(count, skipped);
        int length = in.varint();
        byte[] codes = in.padded(length);
        named.add(candidates.key(first), candidates.neighbour(first));
        for (long at = 0, place = first; named.size() < count; ) {
            Corrupt.unless(at < (long) Byte.SIZE * length, "a selection is cut short");
            int zeros = Long.numberOfTrailingZeros(Wire.bits(codes, at, Wire.MAX_BITS) | 1L << Wire.MAX_BITS);
            at += zeros;
            place += (long) zeros << lowBits;
            if (zeros < Wire.MAX_BITS) {
                place += 1 + (Wire.bits(codes, at, lowBits + 1) >>> 1);
                at += lowBits + 1;
                Corrupt.unless(place < end, "an entry is selected that is not there");
                named.addIf(1, candidates.key((int) place), candidates.neighbour((int) place));
            }
        }
    }

    private static int lowBits(int count, int skipped) {
        return Math.max(0, Wire.bitsOf(skipped / count) - 1);
    }
}
