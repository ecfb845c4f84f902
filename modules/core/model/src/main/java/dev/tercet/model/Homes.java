package dev.tercet.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Gives each number its home region: by its leading digits, or by hash if no prefix matches. */
public final class Homes {
    private static final int MAX_DIGITS = 15;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS + 1).toArray();
    private static final long BELOW_THREE_DIGITS = 1_000_000_000_000L;
    private static final byte NO_PREFIX = -1;
    private static final byte LONG_PREFIX = -2;

    /** Numbers and prefixes are compared with zeros appended up to 15 digits. */
    private final long[] paddedPrefixes;

    private final int[] prefixDigits;
    private final byte[] byFirstThreeDigits = new byte[1000];
    private final int[] prefixRegions;
    private final int regions;
    private final long seed;

    public Homes(Topology topology, long seed) {
        List<Topology.Site> sites = topology.sites();
        List<String> prefixes =
                sites.stream().flatMap(site -> site.prefixes().stream()).toList();
        regions = topology.regions();
        prefixRegions = IntStream.range(0, regions)
                .flatMap(region -> sites.get(region).prefixes().stream().mapToInt(_ -> region))
                .toArray();
        this.seed = seed;
        prefixDigits = prefixes.stream().mapToInt(String::length).toArray();
        paddedPrefixes = prefixes.stream()
                .mapToLong(prefix -> Long.parseLong(prefix) * POWERS_OF_TEN[MAX_DIGITS - prefix.length()])
                .toArray();
        Arrays.fill(byFirstThreeDigits, NO_PREFIX);
        for (int i = 0; i < prefixRegions.length; i++) {
            int first = (int) (paddedPrefixes[i] / BELOW_THREE_DIGITS);
            if (prefixDigits[i] > 3) {
                byFirstThreeDigits[first] = LONG_PREFIX;
            } else {
                Arrays.fill(byFirstThreeDigits, first, first + (int) POWERS_OF_TEN[3 - prefixDigits[i]], (byte)
                        prefixRegions[i]);
            }
        }
    }

    public int regions() {
        return regions;
    }

    public int of(long number) {
        int region = Numbers.isValid(number) ? byPrefix(number) : NO_PREFIX;
        return region >= 0 ? region : (int) (((Numbers.hash(number, seed + 2) >>> 32) * regions()) >>> 32);
    }

    /** False for a number that gets its home by hash. */
    public boolean hasPrefix(long number) {
        return Numbers.isValid(number) && byPrefix(number) >= 0;
    }

    public int edgeClass(long a, long b) {
        return Regions.edgeClass(of(a), of(b));
    }

    private int byPrefix(long number) {
        // 1233 / 4096 is log10(2), which leaves two candidates for the number of digits.
        int fewest = (Long.SIZE - Long.numberOfLeadingZeros(number)) * 1233 >>> 12;
        int digits = fewest + (int) (POWERS_OF_TEN[fewest] - 1 - number >>> 63);
        long padded = number * POWERS_OF_TEN[MAX_DIGITS - digits];
        int region = byFirstThreeDigits[(int) (padded / BELOW_THREE_DIGITS)];
        return region == LONG_PREFIX || digits < 3 ? search(padded, digits) : region;
    }

    private int search(long padded, int digits) {
        for (int i = 0; i < prefixRegions.length; i++) {
            long rest = padded - paddedPrefixes[i];
            if (Long.compareUnsigned(rest, POWERS_OF_TEN[MAX_DIGITS - prefixDigits[i]]) < 0
                    && digits >= prefixDigits[i]) {
                return prefixRegions[i];
            }
        }
        return NO_PREFIX;
    }
}
