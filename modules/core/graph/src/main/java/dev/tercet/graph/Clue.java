package dev.tercet.graph;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A new edge whose triangles may be young all round, as those of a ring are. It is only a hint: no count depends on it.
 *
 * @param thirds the third corners of some of its triangles
 * @param strength see {@link #strengthOf}, or {@link #slowStrengthOf}
 * @param isSlow whether its triangles are young by the measure of a ring that takes weeks
 */
public record Clue(
        long epoch,
        long one,
        long other,
        long[] thirds,
        float strength,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isSlow) {
    private static final Comparator<Clue> STRONGEST_FIRST = (one, other) -> Float.compare(other.strength, one.strength);

    /** One young triangle is too common to be followed up, unless it is as strong as one of the last minutes is. */
    private static final float LEAST_OF_ONE = 3.5f;

    /** The ends of an edge with more have too many contacts in common to be in a ring together. */
    public static final int MAX_TRIANGLES = 100;

    public static final int MAX_THIRDS = 6;

    /** A settled network gains about as many edges as it has in this time. */
    public static final int TURNOVER_DAYS = 10;

    private static final int YOUNG_DAYS = 2;

    /** A slow ring forms within so many days before today. */
    public static final int SLOW_DAYS = 14;

    public Clue(long epoch, long one, long other, long[] thirds, float strength) {
        this(epoch, one, other, thirds, strength, false);
    }

    /** The earliest of the {@link Dates} that a slow ring has if it ends at this one. */
    public static int slowFrom(int date) {
        return Dates.dayOf(date) - SLOW_DAYS * Dates.DAY;
    }

    /**
     * A clue to a slow ring needs more than 0. Sides that are young by chance are common over two weeks, but an edge in a
     * circle of friends has many triangles, and some of those are old.
     *
     * @param seen of how many triangles one side's date is known
     * @param young how many of those are not before {@link #slowFrom}
     */
    public static float slowStrengthOf(int triangles, int seen, int young) {
        return triangles < 2 ? 0 : young - 3 * (seen - young) - (triangles - seen) / 4f;
    }

    public static boolean isEnough(int triangles, float strength) {
        return strength > (triangles == 1 ? LEAST_OF_ONE : 0);
    }

    /** The strongest first. A ring gives many, so one is left out if both its ends are corners of stronger ones. */
    public static List<Clue> strongest(Stream<Clue> clues, int limit) {
        Set<Long> corners = new HashSet<>();
        List<Clue> kept = new ArrayList<>();
        for (Clue clue : clues.sorted(STRONGEST_FIRST).toList()) {
            if (kept.size() < limit && !(corners.contains(clue.one) && corners.contains(clue.other))) {
                kept.add(clue);
                corners.addAll(List.of(clue.one, clue.other));
                Arrays.stream(clue.thirds).forEach(corners::add);
            }
        }
        return kept;
    }

    /**
     * What one side of its triangles adds to the strength of an edge, by their {@link Dates}: the digits in the odds
     * against so young a side, or -1 for an old one.
     */
    public static float strengthOf(int date, int side) {
        int age = Math.abs(date - side) + 2 * Dates.MINUTE;
        return Dates.isLive(side) && age < YOUNG_DAYS * Dates.DAY
                ? (float) StrictMath.log10((double) TURNOVER_DAYS * Dates.DAY / age)
                : -1;
    }
}
