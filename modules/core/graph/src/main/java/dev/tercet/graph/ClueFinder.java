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
    int looksLeft;

    /** @param usualDate of the pass's edges. Only live calls give clues */
    void begin(long ofEpoch, int usualDate, int looks) {
        epoch = ofEpoch;
        date = usualDate;
        looksLeft = looks;
    }

    /** @param thirds the contacts that the two ends share, which it may sort */
    void look(Rows rows, int row, long nearEnd, long farEnd, LongList thirds) {
        int size = thirds.size;
        if (looksLeft == 0 || !Dates.isLive(date) || size == 0 || size > Clue.MAX_TRIANGLES) {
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
        for (int i = larger; i < size; i++) {
            // One that the row lacks arrives in this pass.
            strength += Clue.strengthOf(date, Value.isPresent(states[i]) ? Value.date(states[i]) : date);
        }
        if (Clue.isEnough(size, strength)) {
            found.add(new Clue(
                    epoch, farEnd, nearEnd, Arrays.copyOf(thirds.values, Math.min(size, Clue.MAX_THIRDS)), strength));
        }
    }
}
