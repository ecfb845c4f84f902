package dev.tercet.reads;

import static dev.tercet.api.ExportTable.NONE;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What each epoch has done to each edge in the end, up to a limit. An entry that only moves, within a part or between two
 * whose lists are {@linkplain #merge merged}, has then neither left nor arrived.
 */
public final class EdgeChanges {
    /** A place in the order of changes. It is the same on every replica, so a page may end within an epoch. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Place(long epoch, long smaller, long larger) implements Comparable<Place> {
        private static final Comparator<Place> ORDER = Comparator.comparingLong(Place::epoch)
                .thenComparingLong(Place::smaller)
                .thenComparingLong(Place::larger);

        public static Place endOf(long epoch) {
            return new Place(epoch + 1, 0, 0);
        }

        @Override
        public int compareTo(Place other) {
            return ORDER.compare(this, other);
        }
    }

    /**
     * All of one part's changes through a place.
     *
     * @param changes for each, its place and its outcome
     */
    public record Listed(long[] changes, Place through) {}

    /** A field is NONE while the edge is absent, and both dates are if the edge was only seen again. */
    private static final class Outcome {
        private long dateBefore = NONE;
        private long dateAfter = NONE;
        private long lastSeen = NONE;
        private boolean hasFlipped;
    }

    private static final int FIELDS = 6;

    private final NavigableMap<Place, Outcome> outcomes = new TreeMap<>();
    private final int wanted;
    private final int limit;
    private Place through;

    /**
     * @param wanted the list ends with the epoch in which it gets so many, since each page reads its epochs whole
     * @param limit it ends within an epoch rather than have more
     */
    EdgeChanges(Place through, int wanted, int limit) {
        this.through = through;
        this.wanted = wanted;
        this.limit = limit;
    }

    /** Of several parts, as far as all their lists reach. */
    public static EdgeChanges merge(List<Listed> parts) {
        EdgeChanges all = new EdgeChanges(
                Collections.min(parts.stream().map(Listed::through).toList()), Integer.MAX_VALUE, Integer.MAX_VALUE);
        for (Listed part : parts) {
            long[] fields = part.changes;
            for (int i = 0; i < fields.length; i += FIELDS) {
                // At most one part has an edge before an epoch, and at most one after it.
                Outcome outcome = all.at(new Place(fields[i], fields[i + 1], fields[i + 2]));
                outcome.dateBefore = Math.max(outcome.dateBefore, fields[i + 3]);
                outcome.dateAfter = Math.max(outcome.dateAfter, fields[i + 4]);
                outcome.lastSeen = Math.max(outcome.lastSeen, fields[i + 5]);
            }
        }
        return all;
    }

    /** Changes beyond this place are left out. */
    public Place through() {
        return through;
    }

    /** Rows of the table of edges: one for each time that an edge has come or gone. */
    public long[] edges() {
        LongStream.Builder rows = LongStream.builder();
        outcomes.forEach((place, outcome) -> {
            if ((outcome.dateBefore == NONE) != (outcome.dateAfter == NONE)) {
                rows.add(place.smaller).add(place.larger);
            }
        });
        return rows.build().toArray();
    }

    /** Rows of the table of ages. A row with another date replaces the old one, so readers can count the rows. */
    public long[] ages() {
        LongStream.Builder rows = LongStream.builder();
        outcomes.forEach((place, outcome) -> {
            boolean stays = outcome.dateBefore == outcome.dateAfter;
            if (!stays && outcome.dateBefore != NONE) {
                rows.add(place.smaller).add(place.larger).add(NONE).add(outcome.dateBefore);
            }
            if (outcome.lastSeen != NONE) {
                rows.add(place.smaller).add(place.larger).add(outcome.lastSeen).add(stays ? NONE : outcome.dateAfter);
            }
        });
        return rows.build().toArray();
    }

    /** This and the next two take a part's changes in the order of its log. */
    void lose(Place place, long date) {
        Outcome outcome = at(place);
        outcome.dateBefore = outcome.hasFlipped ? outcome.dateBefore : date;
        outcome.dateAfter = outcome.lastSeen = NONE;
        outcome.hasFlipped = true;
    }

    void gain(Place place, long lastSeen, long date) {
        Outcome outcome = at(place);
        outcome.dateAfter = date;
        outcome.lastSeen = lastSeen;
        outcome.hasFlipped = true;
    }

    /** Logs of format 8 also change the age of an entry that has just left. */
    void renew(Place place, long lastSeen) {
        Outcome outcome = at(place);
        if (!outcome.hasFlipped || outcome.dateAfter != NONE) {
            outcome.lastSeen = lastSeen;
        }
    }

    /** @param read the last epoch whose changes it was given */
    Listed list(long read) {
        LongStream.Builder fields = LongStream.builder();
        outcomes.forEach((place, outcome) -> fields.add(place.epoch)
                .add(place.smaller)
                .add(place.larger)
                .add(outcome.dateBefore)
                .add(outcome.dateAfter)
                .add(outcome.lastSeen));
        return new Listed(fields.build().toArray(), Collections.min(List.of(through, Place.endOf(read))));
    }

    private Outcome at(Place place) {
        if (place.compareTo(through) > 0) {
            return new Outcome();
        }
        Outcome outcome = outcomes.computeIfAbsent(place, _ -> new Outcome());
        if (outcomes.size() > limit) {
            outcomes.pollLastEntry();
            through = outcomes.lastKey();
        } else if (outcomes.size() == wanted && place.epoch < through.epoch) {
            through = Place.endOf(place.epoch);
        }
        return outcome;
    }
}
