package dev.tercet.workload;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The hard case: Graph500's recursive matrix, with no locality. The vertices are the smallest power of two that leaves
 * each at most 16 of the stream's records.
 */
final class Kronecker implements Workload {
    private static final int RECORDS_PER_VERTEX = 16;
    private static final int[] QUADRANT_PERCENT = {57, 19, 19, 5};
    private static final int WATCHED = 40;
    private static final int PICKS_PER_ROLL = 3;
    /** Two levels of the recursion at once: two bits of the row, then two of the column, in their right proportions. */
    private static final byte[] TWO_LEVELS = twoLevels();

    private final Numbering numbering;
    private final int scale;
    private final long key;

    Kronecker(Spec spec) {
        numbering = new Numbering(spec);
        long vertices = spec.subscribers() > 0 ? spec.subscribers() : Math.ceilDiv(spec.records(), RECORDS_PER_VERTEX);
        scale = Long.SIZE - Long.numberOfLeadingZeros(vertices - 1 | 3);
        key = Dice.key(spec.seed(), "kronecker");
    }

    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        long siteKey = Dice.roll(key, site);
        for (int at = 0; at < ends.length; at += 2) {
            long recordKey = Dice.roll(siteKey, firstRecord + at / 2);
            long row = 0;
            long column = 0;
            int levels = 0;
            while (levels < scale) {
                long roll = Dice.roll(recordKey, levels);
                for (int pick = 0; pick < PICKS_PER_ROLL; pick++, levels += 2) {
                    int bits = TWO_LEVELS[(int) Dice.below(roll, TWO_LEVELS.length)];
                    roll *= TWO_LEVELS.length;
                    row = row << 2 | bits >> 2;
                    column = column << 2 | bits & 3;
                }
            }
            ends[at] = numbering.anywhere(row >>> levels - scale);
            ends[at + 1] = numbering.anywhere(column >>> levels - scale);
        }
    }

    /** Vertex 0 is the busiest; the others are those of the first records. */
    @Override
    public List<Long> watch() {
        return LongStream.concat(LongStream.of(numbering.anywhere(0)), Arrays.stream(batch(0, 0, WATCHED / 2)))
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    private static byte[] twoLevels() {
        int[] quadrants = IntStream.range(0, 4)
                .flatMap(quadrant -> IntStream.generate(() -> quadrant).limit(QUADRANT_PERCENT[quadrant]))
                .toArray();
        byte[] table = new byte[quadrants.length * quadrants.length];
        for (int i = 0; i < table.length; i++) {
            int outer = quadrants[i / quadrants.length];
            int inner = quadrants[i % quadrants.length];
            table[i] = (byte) ((outer & 2) << 2 | (inner & 2) << 1 | (outer & 1) << 1 | inner & 1);
        }
        return table;
    }
}
