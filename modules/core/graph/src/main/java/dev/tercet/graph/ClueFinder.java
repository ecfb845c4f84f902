package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Picks the {@link Clue}s among the edges that one strand intersects. It looks only at the dates in the row that has just
 * been read, which are those of its larger neighbours, so it needs no other page and no message.
 */
final class ClueFinder {

    final List<Clue> found = new ArrayList<>();

    private long epoch;
    private int date;
    private int earliest;
    int looksLeft;

    /**
     * @param usualDate of the pass's edges. Only live calls give clues
     * @param earliestDate see {@link Pass#allowSlowClues}
     */
    void begin(long ofEpoch, int usualDate, int earliestDate, int looks) {
        earliest = earliestDate;
        epoch = ofEpoch;
        date = usualDate;
        looksLeft = looks;
    }

    /** While it is, it needs all the contacts that an edge's ends share, whichever duty credits their triangles. */
    boolean isLooking() {
        return looksLeft > 0 && Dates.isLive(date);
    }

    /** @param thirds the contacts that the two ends share, which it may sort */
    void look(Rows rows, int row, long nearEnd, long farEnd, LongList thirds) {
        int size = thirds.size;
        if (!isLooking() || size == 0 || size > Clue.MAX_TRIANGLES) {
            return;
        }
        Arrays.sort(thirds.values, 0, size);
        if (thirds.values[size - 1] < nearEnd) {
            return;
        }
        looksLeft--;
        int larger = LongList.lowerBound(thirds.values, 0, size, nearEnd);
        long[] states = new long[size];
        rows.readStates(row, thirds.values, larger, size, true, states);
        float strength = 0;
        int young = 0;
        boolean spansDays = false;
        for (int i = larger; i < size; i++) {
            // One that the row lacks arrives in this pass.
            int side = Value.isPresent(states[i]) ? Value.date(states[i]) : date;
            strength += Clue.strengthOf(date, side);
            if (side >= Clue.slowFrom(date)) {
                young++;
                spansDays |= Math.abs(date - (Value.isPresent(states[i]) ? side : earliest)) > Dates.DAY;
            }
        }
        if (Clue.isEnough(size, strength)) {
            found.add(new Clue(epoch, farEnd, nearEnd, firstOf(thirds), strength));
        }
        float slowStrength = Clue.slowStrengthOf(size, size - larger, young);
        if (slowStrength > 0 && spansDays && earliest != Dates.NONE) {
            found.add(new Clue(epoch, farEnd, nearEnd, firstOf(thirds), slowStrength, true));
        }
    }

    private static long[] firstOf(LongList thirds) {
        return Arrays.copyOf(thirds.values, Math.min(thirds.size, Clue.MAX_THIRDS));
    }
}
