package dev.tercet.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Packs a slice's credits into {@link Sections}, one for each site that has tallies. Thread-safe.
 *
 * <pre>
 * body = version | triangles | edges | (length in bytes | row*) for each part, up to the last that has rows
 * row  = head | gap from the previous subscriber | closed - 7, if the head says 7 | contacts - 3, if it says 3
 * head = bytes in the gap (bits 0-2) | closed (bits 3-5) | contacts (bits 6-7)
 * </pre>
 *
 * All but the head and the gap are varints.
 */
public final class CreditCodec {
    private static final int VERSION = 1;
    private static final int NUMBER_BITS = 50;
    private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
    private static final int MANY_CLOSED = 7;
    private static final int MANY_CONTACTS = 3;

    public interface Sink {
        void global(long triangles, long edges);

        void row(long subscriber, long closed, long contacts);
    }

    private final Homes homes;
    private final long seed;

    /** By site: its first part's place among all parts. One more cell holds their number. */
    private final int[] firstPart;

    public CreditCodec(Homes homes, long seed, int parts) {
        this.homes = homes;
        this.seed = seed;
        firstPart = new int[homes.regions() + 1];
        Arrays.setAll(firstPart, region -> region * parts);
    }

    /** The bytes do not depend on the order of the rows. There are none if the slice has nothing to add. */
    public byte[] encode(Credits credits) {
        long[] keys = new long[credits.size()];
        for (int i = 0; i < keys.length; i++) {
            long subscriber = credits.subscribers()[i];
            int site = homes.of(subscriber);
            int part = Numbers.part(subscriber, seed, firstPart[site + 1] - firstPart[site]);
            keys[i] = (long) (firstPart[site] + part) << NUMBER_BITS | subscriber;
        }
        int[] order = KeyOrder.sort(keys, keys.length);
        boolean changesGlobal = credits.triangles() != 0 || credits.edges() != 0;
        List<byte[]> sections = new ArrayList<>();
        int next = 0;
        for (int site = 0; site + 1 < firstPart.length; site++) {
            int siteEnd = firstOfPart(keys, firstPart[site + 1]);
            if (next == siteEnd && !changesGlobal) {
                continue;
            }
            PackedWriter body = new PackedWriter(32 + 6 * (siteEnd - next));
            body.varint(VERSION).varint(credits.triangles()).varint(credits.edges());
            for (int part = firstPart[site]; next < siteEnd; part++) {
                int partEnd = firstOfPart(keys, part + 1);
                PackedWriter rows = packRows(credits, keys, order, next, partEnd);
                body.varint(rows.size()).append(rows);
                next = partEnd;
            }
            sections.add(Sections.of(site, body.toArray(), body.size()));
        }
        return Sections.select(sections, Sections.ALL);
    }

    /** Reads what is meant for one tally. The payload may join several slices' credits. */
    public static void decode(byte[] payload, Part tally, Sink sink) {
        Sections.forEach(payload, 1L << tally.duty(), (_, bytes, offset, length) -> {
            PackedReader body = new PackedReader(bytes, offset, length);
            if (body.varint() != VERSION) {
                throw new TercetException(ErrorCode.CORRUPT, "credits are in an unknown format");
            }
            sink.global(body.varint(), body.varint());
            for (int part = 0; part <= tally.index() && body.hasMore(); part++) {
                PackedReader rows = body.slice(body.varint());
                if (part == tally.index()) {
                    unpackRows(rows, sink);
                }
            }
        });
    }

    private static int firstOfPart(long[] keys, int part) {
        // No subscriber is 0, so the search always ends between two keys.
        return -Arrays.binarySearch(keys, (long) part << NUMBER_BITS) - 1;
    }

    private static PackedWriter packRows(Credits credits, long[] keys, int[] order, int from, int to) {
        PackedWriter out = new PackedWriter(16 + 6 * (to - from));
        long previous = 0;
        for (int i = from; i < to; i++) {
            long gap = (keys[i] & NUMBER_MASK) - previous;
            previous += gap;
            long closed = credits.closed()[order[i]];
            int contacts = credits.contacts()[order[i]];
            int gapBytes = (Long.SIZE - Long.numberOfLeadingZeros(gap) + 7) / 8;
            long head = gapBytes | Math.min(closed, MANY_CLOSED) << 3 | Math.min(contacts, MANY_CONTACTS) << 6;
            out.fixed(head | gap << 8, 1 + gapBytes);
            if (closed >= MANY_CLOSED) {
                out.varint(closed - MANY_CLOSED);
            }
            if (contacts >= MANY_CONTACTS) {
                out.varint(contacts - MANY_CONTACTS);
            }
        }
        return out;
    }

    private static void unpackRows(PackedReader in, Sink sink) {
        long subscriber = 0;
        while (in.hasMore()) {
            long head = in.fixed(1);
            long gap = in.fixed((int) head & 7);
            subscriber += gap;
            long closed = (head >>> 3) & MANY_CLOSED;
            long contacts = head >>> 6;
            closed += closed == MANY_CLOSED ? in.varint() : 0;
            contacts += contacts == MANY_CONTACTS ? in.varint() : 0;
            if (gap == 0 || !Numbers.isValid(subscriber) || closed < 0 || contacts < 0) {
                throw new TercetException(ErrorCode.CORRUPT, "a credit is out of range");
            }
            sink.row(subscriber, closed, contacts);
        }
    }
}
