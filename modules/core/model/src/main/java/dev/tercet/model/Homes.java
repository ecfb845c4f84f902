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
    /** As a set of regions, with a bit for each. */
    public static final int ANY = -1;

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
        int region = byBucket(number);
        return region < NO_PREFIX ? region : byRangeOrHash(number, region);
    }

    /** A bit for each region that may have a number in this range. */
    public int between(long first, long last) {
        int range = rangeOf(first);
        return last <= lastOfRange[range] && regionOfRange[range] != NO_PREFIX ? 1 << regionOfRange[range] : ANY;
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

    private int byRangeOrHash(long number, int ofBucket) {
        int region = ofBucket == SEVERAL ? byRange(number) : ofBucket;
        return region == NO_PREFIX ? (int) (((Numbers.hash(number, seed + 2) >>> 32) * regions) >>> 32) : region;
    }

    private int byRange(long number) {
        return regionOfRange[rangeOf(number)];
    }

    private int rangeOf(long number) {
        int range = 0;
        for (int left = lastOfRange.length; left > 1; left -= left >>> 1) {
            range += lastOfRange[range + (left >>> 1) - 1] < number ? left >>> 1 : 0;
        }
        return range;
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
