package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the {@link Dates} in files and changes have faded at each stamp. They fade once a day, but never further than
 * an answer at the oldest T that can then be asked for.
 *
 * @param delays the latest stretches in which such a T held them back
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Fading(List<Delay> delays) {
    public static final Fading ON_TIME = new Fading(List.of());

    /** An older delay matters only to the salvage of a file from its time, whose dates nobody can ask for any more. */
    private static final int REMEMBERED_DELAYS = 4;

    /** The days from the one through the other fade only as the third. Each is named by its {@link Dates#minutesFrom}. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Delay(int from, int through, int like) {}

    public Dates keptAt(long stamp) {
        Dates usual = Dates.keptAt(stamp);
        for (Delay delay : delays) {
            if (delay.from <= usual.minutesFrom() && usual.minutesFrom() <= delay.through) {
                return new Dates(delay.like, usual.daysFrom() - usual.minutesFrom() + delay.like);
            }
        }
        return usual;
    }

    /** Settles the days that begin after the one stamp and by the other. Those up to the first stay as they are. */
    public Fading settling(long after, long through, long oldestWatermark) {
        int first = Dates.keptAt(after).minutesFrom() + Dates.DAY;
        int last = Dates.keptAt(through).minutesFrom();
        Dates shown = Dates.shownAt(oldestWatermark);
        // A new cluster's T is still in 1970.
        if (last < first || last <= shown.minutesFrom() || shown.daysFrom() <= Dates.NONE) {
            return this;
        }
        int like = Math.max(shown.minutesFrom(), keptAt(after).minutesFrom());
        List<Delay> all = new ArrayList<>(delays);
        boolean goesOn = !all.isEmpty() && all.getLast().like == like;
        all.add(new Delay(goesOn ? all.removeLast().from : Math.max(first, like), last, like));
        return new Fading(List.copyOf(all.subList(Math.max(0, all.size() - REMEMBERED_DELAYS), all.size())));
    }
}
