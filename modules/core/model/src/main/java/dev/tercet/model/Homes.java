package dev.tercet.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Gives each number its home region: by its leading digits, or by hash if no prefix matches. A prefix stands for one range
 * of numbers of each length, and a table mostly gives the region of a number's range in one step.
 */
public final class Homes {
    /** These two stand in the place of a region. */
    private static final int NO_PREFIX = Regions.MAX;

    private static final int SEVERAL = NO_PREFIX + 1;
    private static final int REGION_BITS = 4;

    /** A <i>bucket</i> is the numbers that agree in their highest bit, and in this many after it. */
    private static final int BUCKET_BITS = 7;

    private static final int FRACTION_BITS = 52;

    private record Range(long first, long end, int region) {}

    /** The ranges ascend without gaps, and the last one never ends. */
    private final long[] lastOfRange;

    private final int[] regionOfRange;

    /** Each has the last number of its first range, then the region of the numbers above that, and then of the others. */
    private final long[] buckets = new long[bucketOf(Numbers.MAX) + 1];

    private final int regions;
    private final long seed;

    public Homes(Topology topology, long seed) {
        regions = topology.regions();
        this.seed = seed;
        List<Range> prefixed = rangesOfPrefixes(topology);
        lastOfRange = new long[2 * prefixed.size() + 1];
        regionOfRange = new int[lastOfRange.length];
        Arrays.fill(regionOfRange, NO_PREFIX);
        int count = 0;
        for (Range range : prefixed) {
            if (count == 0 || lastOfRange[count - 1] < range.first - 1) {
                lastOfRange[count++] = range.first - 1;
            }
            regionOfRange[count] = range.region;
            lastOfRange[count++] = range.end - 1;
        }
        Arrays.fill(lastOfRange, count, lastOfRange.length, Long.MAX_VALUE);
        for (int range = 0, bucket = 0; bucket < buckets.length; range++) {
            long last = Math.min(lastOfRange[range], Numbers.MAX);
            int end = bucketOf(Math.max(1, last)) + 1;
            int above = range == count || bucketOf(lastOfRange[range + 1]) < end ? SEVERAL : regionOfRange[range + 1];
            Arrays.fill(buckets, bucket, end, (last << REGION_BITS | above) << REGION_BITS | regionOfRange[range]);
            bucket = end;
        }
    }

    public int regions() {
        return regions;
    }

    public int of(long number) {
        // The compiler moves this into the rare branch. Written there it would stay a call, and slow the callers'
        // loops.
        int byHash = (int) (((Numbers.hash(number, seed + 2) >>> 32) * regions) >>> 32);
        int region = byBucket(number);
        if (region >= NO_PREFIX) {
            region = region == SEVERAL ? byRange(number) : region;
            return region == NO_PREFIX ? byHash : region;
        }
        return region;
    }

    /** False for a number that gets its home by hash. */
    public boolean hasPrefix(long number) {
        return byRange(number) != NO_PREFIX;
    }

    public int edgeClass(long a, long b) {
        return Regions.edgeClass(of(a), of(b));
    }

    private int byBucket(long number) {
        if (!Numbers.isValid(number)) {
            return NO_PREFIX;
        }
        long bucket = buckets[bucketOf(number)];
        // No branch, since a bucket in which a range ends may have many subscribers on either side.
        int isAbove = (int) ((bucket >>> 2 * REGION_BITS) - number >> 63);
        return (int) bucket >>> (REGION_BITS & isAbove) & (1 << REGION_BITS) - 1;
    }

    private int byRange(long number) {
        int range = Arrays.binarySearch(lastOfRange, number);
        return regionOfRange[range < 0 ? ~range : range];
    }

    /** A valid number converts to a double exactly. */
    private static int bucketOf(long number) {
        long bits = Double.doubleToRawLongBits((double) number) - Double.doubleToRawLongBits(1);
        return (int) (bits >>> FRACTION_BITS - BUCKET_BITS);
    }

    /** Ascending. Prefixes do not overlap, so neither do these. */
    private static List<Range> rangesOfPrefixes(Topology topology) {
        List<Range> ranges = new ArrayList<>();
        for (int region = 0; region < topology.regions(); region++) {
            for (String prefix : topology.sites().get(region).prefixes()) {
                for (long first = Long.parseLong(prefix), size = 1; first <= Numbers.MAX; first *= 10, size *= 10) {
                    ranges.add(new Range(first, first + size, region));
                }
            }
        }
        ranges.sort(Comparator.comparingLong(Range::first));
        return ranges;
    }
}
