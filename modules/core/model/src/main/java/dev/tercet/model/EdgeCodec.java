package dev.tercet.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Packs edges into {@link Sections}, one for each class. Thread-safe.
 *
 * <p>Within a class the edges are sorted, so the smaller numbers shrink to gaps, and the larger ones mostly lie in one
 * region's range. Numbers from elsewhere become a column's exceptions. {@link Bits} defines number and column.
 *
 * <pre>
 * body  = version (4 bits) | number: edges | in version 2, number: date | number: the first smaller | block*
 * block = column: gaps between smallers | number: least larger - first smaller | column: larger - least larger
 * </pre>
 *
 * The date is that of the calls (see {@link Dates}), or 0 for the batch's stamp. In version 1 it is not known.
 */
public final class EdgeCodec {
    /** As a date: the calls were made at the batch's stamp, as which any later date counts too. */
    public static final int AT_STAMP = Integer.MAX_VALUE;

    private static final int UNDATED = 1;
    private static final int DATED = 2;
    private static final int VERSION_BITS = 4;
    private static final int BLOCK_EDGES = Bits.MAX_COLUMN;
    /** Every edge takes a byte or more, so a payload cannot claim more edges than it has bytes. */
    private static final int MIN_LARGER_WIDTH = 8;

    private static final int MAX_EDGE_BYTES = 13;
    private static final int MAX_HEADER_BYTES = 40;
    private static final long SMALLER_MASK = (1L << Bits.MAX_WIDTH) - 1;

    public interface Visitor {
        void edge(long smaller, long larger);
    }

    public interface BlockVisitor {
        /** The arrays are used again for the next block. */
        void edges(long[] smallers, long[] largers, int count);
    }

    private record Head(int count, int date) {}

    private final Homes homes;

    public EdgeCodec(Homes homes) {
        this.homes = homes;
    }

    /** For calls whose date is not known. */
    public byte[] encode(Edges edges) {
        return encode(edges, Dates.NONE);
    }

    /** Drops loops and repeats. The bytes depend only on the set of edges, not on their order or direction. */
    public byte[] encode(Edges edges, int date) {
        // Each pair is (class and smaller, larger), so one sort also groups the classes.
        long[] pairs = new long[2 * edges.size()];
        int count = classify(edges, pairs);
        PairSort.sort(pairs, count);
        count = dropRepeats(pairs, count);
        Bits.Writer out = new Bits.Writer(MAX_HEADER_BYTES + MAX_EDGE_BYTES * count);
        long[] column = new long[Math.min(count, BLOCK_EDGES)];
        List<byte[]> sections = new ArrayList<>();
        for (int from = 0, to = 0; from < count; from = to) {
            long edgeClass = pairs[2 * from] >>> Bits.MAX_WIDTH;
            while (to < count && pairs[2 * to] >>> Bits.MAX_WIDTH == edgeClass) {
                to++;
            }
            out.write(date == Dates.NONE ? UNDATED : DATED, VERSION_BITS);
            out.writeNumber(to - from);
            if (date != Dates.NONE) {
                out.writeNumber(date == AT_STAMP ? 0 : date);
            }
            out.writeNumber(pairs[2 * from] & SMALLER_MASK);
            for (int block = from; block < to; block += BLOCK_EDGES) {
                long previous = pairs[2 * Math.max(from, block - 1)];
                writeBlock(out, pairs, block, Math.min(BLOCK_EDGES, to - block), previous, column);
            }
            sections.add(out.takeSection((int) edgeClass));
        }
        return Sections.select(sections, Sections.ALL);
    }

    /** Appends the edges of the given classes, smaller number first. Each section's come in ascending order. */
    public static void decode(byte[] payload, long classes, Edges into) {
        into.reserve(count(payload, classes));
        forEach(payload, classes, into::add);
    }

    /** Visits the edges that {@link #decode} would append. */
    public static void forEach(byte[] payload, long classes, Visitor visitor) {
        forEachByDate(payload, classes, _ -> (smallers, largers, count) -> {
            for (int i = 0; i < count; i++) {
                visitor.edge(smallers[i], largers[i]);
            }
        });
    }

    /** The same in blocks, with a visitor for the date of each section. */
    public static void forEachByDate(byte[] payload, long classes, IntFunction<BlockVisitor> visitors) {
        long[] smallers = new long[Math.min(count(payload, classes), BLOCK_EDGES)];
        long[] largers = new long[smallers.length];
        Sections.forEach(payload, classes, (_, bytes, offset, length) -> {
            Bits.Reader in = new Bits.Reader(bytes, offset, length);
            Head head = readHead(in, length);
            readBlocks(in, head.count, smallers, largers, visitors.apply(head.date));
        });
    }

    /** How many edges {@link #decode} would append; never more than the payload has bytes. */
    public static int count(byte[] payload, long classes) {
        int[] count = {0};
        Sections.forEach(
                payload,
                classes,
                (_, bytes, offset, length) ->
                        count[0] += readHead(new Bits.Reader(bytes, offset, length), length).count);
        return count[0];
    }

    /** Adds the edges of each class that has a place among the counts. A batch has a section for each class and date. */
    public static void countByClass(byte[] payload, long[] counts) {
        Sections.forEach(
                payload,
                (1L << counts.length) - 1,
                (tag, bytes, offset, length) ->
                        counts[tag] += readHead(new Bits.Reader(bytes, offset, length), length).count);
    }

    private int classify(Edges edges, long[] pairs) {
        int count = 0;
        for (int i = 0; i < edges.size(); i++) {
            // Without branches, since either end is as likely to be the smaller.
            long difference = edges.second(i) - edges.first(i);
            long smaller = edges.first(i) + (difference & difference >> 63);
            long larger = edges.second(i) - (difference & difference >> 63);
            if (!Numbers.isValid(smaller) || !Numbers.isValid(larger)) {
                throw new TercetException(ErrorCode.BAD_RECORD, "record " + (i + 1) + " has a number out of range");
            }
            if (smaller != larger) {
                pairs[2 * count] = (long) homes.edgeClass(smaller, larger) << Bits.MAX_WIDTH | smaller;
                pairs[2 * count++ + 1] = larger;
            }
        }
        return count;
    }

    private static int dropRepeats(long[] pairs, int count) {
        int kept = Math.min(1, count);
        for (int i = 1; i < count; i++) {
            if (pairs[2 * i] != pairs[2 * kept - 2] || pairs[2 * i + 1] != pairs[2 * kept - 1]) {
                pairs[2 * kept] = pairs[2 * i];
                pairs[2 * kept++ + 1] = pairs[2 * i + 1];
            }
        }
        return kept;
    }

    private static void writeBlock(Bits.Writer out, long[] pairs, int from, int count, long previous, long[] column) {
        long leastLarger = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            column[i] = pairs[2 * (from + i)] - previous;
            previous += column[i];
            leastLarger = Math.min(leastLarger, pairs[2 * (from + i) + 1]);
        }
        out.writeColumn(column, count, 0);
        out.writeNumber(leastLarger - (pairs[2 * from] & SMALLER_MASK));
        for (int i = 0; i < count; i++) {
            column[i] = pairs[2 * (from + i) + 1] - leastLarger;
        }
        out.writeColumn(column, count, MIN_LARGER_WIDTH);
    }

    private static Head readHead(Bits.Reader in, int lengthBytes) {
        long version = in.read(VERSION_BITS);
        if (version != UNDATED && version != DATED) {
            throw Bits.corrupt("version " + version + " is unknown");
        }
        long count = in.readNumber();
        if (count > lengthBytes) {
            throw Bits.corrupt("they claim more edges than fit");
        }
        long date = version == UNDATED ? Dates.NONE : in.readNumber();
        return new Head((int) count, version == DATED && date == 0 ? AT_STAMP : (int) Math.min(date, AT_STAMP));
    }

    private static void readBlocks(Bits.Reader in, int count, long[] smallers, long[] largers, BlockVisitor visitor) {
        long smaller = in.readNumber();
        long larger = 0;
        for (int left = count; left > 0; left -= BLOCK_EDGES) {
            int size = Math.min(left, BLOCK_EDGES);
            in.readColumn(smallers, size);
            long leastLarger = smaller + smallers[0] + in.readNumber();
            in.readColumn(largers, size);
            // It is negative after any fault. A branch on a gap of 0 would often be mispredicted.
            long faults = 0;
            for (int i = 0; i < size; i++) {
                long gap = smallers[i];
                long next = leastLarger + largers[i];
                smaller += gap;
                faults |= smaller - 1 | next - smaller - 1 | Numbers.MAX - next | gap - 1 & next - larger - 1;
                smallers[i] = smaller;
                largers[i] = larger = next;
            }
            if (faults < 0) {
                throw Bits.corrupt("an edge is out of range or out of order");
            }
            visitor.edges(smallers, largers, size);
        }
        if (!in.isAtEnd()) {
            throw Bits.corrupt("bytes follow the last edge");
        }
    }
}
