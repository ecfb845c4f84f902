package dev.tercet.workload;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.stream.IntStream;

/** Gives subscribers, known by home and index, numbers that are scattered over the home's range. */
final class Numbering {
    private static final int MAX_DIGITS = 15;
    private static final int USUAL_SUFFIX_DIGITS = 9;
    private static final long OUTSIDE_RANGE = 1_000_000_000;

    private final long[] firstNumbers;
    /** The first three digits with which no prefix agrees. */
    private final int[] freeLeads;

    private final long range;
    private final long key;
    private final Homes homes;
    private final boolean isOneRegion;

    Numbering(Spec spec) {
        int longestPrefix = spec.sites().stream()
                .mapToInt(site -> site.prefix().length())
                .max()
                .orElseThrow();
        range = Math.powExact(10L, Math.min(USUAL_SUFFIX_DIGITS, MAX_DIGITS - longestPrefix));
        firstNumbers = spec.sites().stream()
                .mapToLong(site -> Long.parseLong(site.prefix()) * range)
                .toArray();
        freeLeads = IntStream.range(100, 1_000)
                .filter(lead -> spec.sites().stream()
                        .map(Spec.Site::prefix)
                        .noneMatch(prefix -> prefix.startsWith("" + lead) || ("" + lead).startsWith(prefix)))
                .toArray();
        key = Dice.key(spec.seed(), "numbers");
        homes = spec.homes();
        isOneRegion = spec.kind() == Spec.Kind.ONE_REGION;
    }

    long at(int home, long index) {
        // In one region, the homes and the outsiders take turns at the first site's numbers.
        return isOneRegion ? inRange(0, index * (firstNumbers.length + 1) + home) : inRange(home, index);
    }

    private long inRange(int home, long index) {
        if (index >= range) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a prefix has room for only " + range + " subscribers");
        }
        return firstNumbers[home] + Dice.shuffle(key * (2 * home + 1), index, range);
    }

    /** One index over all homes, which says nothing about the home. */
    long anywhere(long index) {
        int sites = firstNumbers.length;
        long row = index / sites;
        return at((int) ((index + (Dice.roll(key, row) >>> 8)) % sites), row);
    }

    /** A number of twelve digits that matches no prefix. Unlike {@link #outside}, it differs for every index. */
    long distinctOutside(long index) {
        if (freeLeads.length == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the prefixes leave no room for outside numbers");
        }
        long place = Dice.shuffle(~key, index, freeLeads.length * OUTSIDE_RANGE);
        return freeLeads[(int) (place / OUTSIDE_RANGE)] * OUTSIDE_RANGE + place % OUTSIDE_RANGE;
    }

    /** A number of any length that matches no prefix, unless all numbers are of one region. The least index is -1. */
    long outside(long index) {
        if (isOneRegion) {
            return at(firstNumbers.length, index + 1);
        }
        long roll = Dice.roll(~key, index);
        while (homes.hasPrefix(1 + Dice.below(roll, Numbers.MAX))) {
            roll = Dice.roll(key, roll);
        }
        return 1 + Dice.below(roll, Numbers.MAX);
    }
}
