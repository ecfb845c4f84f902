package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The edges whose dates live calls have just lowered. They close no triangle, and yet may show that a group formed
 * suddenly. A {@link Clue} is taken from their own rows alone: its thirds are the contacts that were first called at about
 * the same time, and the scan finds out whether those are linked.
 */
final class LoweredDates {
    /** Scans leave out numbers with more. */
    private static final int MOST_CONTACTS = 4_096;

    /** So much of a row is read for each of its lowered dates, which then costs about as much as a new edge. */
    private static final int CONTACTS_PER_DATE = 64;

    /** Longer rows share this many in a pass. */
    private static final int SPARE_CONTACTS = 2 * MOST_CONTACTS;

    private static final int MOST_CLUES = 4_096;
    private static final int MOST_APART = 120 * Dates.MINUTE;

    private record Side(long contact, int date) {}

    private final long epoch;
    private final Entries lowered = new Entries();

    LoweredDates(long epoch) {
        this.epoch = epoch;
    }

    /** In sorted order. */
    void add(long key, long larger) {
        lowered.add(key, larger);
    }

    boolean isEmpty() {
        return lowered.size() == 0;
    }

    /** At most one for each row. The group must have the new dates. */
    List<Clue> clues(ShardGroup group) {
        Entries own = new Entries();
        for (int i = 0; i < lowered.size(); i++) {
            if (group.owns(lowered.key(i))) {
                own.add(lowered.key(i), lowered.neighbour(i));
            }
        }
        List<Clue> found = new ArrayList<>();
        Rows rows = new Rows();
        long spare = SPARE_CONTACTS;
        for (int start = 0, end; start < own.size(); start = end) {
            end = rows.take(group, own, start);
            rows.fetch();
            for (int row = 0; row < rows.size(); row++) {
                long contacts = rows.degree(row);
                long beyond = Math.max(0, contacts - (long) CONTACTS_PER_DATE * (rows.to(row) - rows.from(row)));
                if (contacts <= MOST_CONTACTS && beyond <= spare) {
                    spare -= beyond;
                    long number = group.sharding.number(rows.key(row));
                    long[] ends = Arrays.copyOfRange(own.neighbours.values, rows.from(row), rows.to(row));
                    strongest(number, ends, liveSides(rows, row, number)).ifPresent(found::add);
                }
            }
            if (found.size() > 2 * MOST_CLUES) {
                found = Clue.strongest(found.stream(), MOST_CLUES);
            }
        }
        return found;
    }

    /** The earliest first. */
    private static List<Side> liveSides(Rows rows, int row, long number) {
        LongList contacts = rows.read(row, new LongList());
        int larger = LongList.lowerBound(contacts.values, 0, contacts.size, number);
        long[] states = new long[contacts.size];
        rows.readStates(row, contacts.values, larger, contacts.size, true, states);
        return IntStream.range(larger, contacts.size)
                .mapToObj(i -> new Side(contacts.values[i], Value.date(states[i])))
                .filter(side -> Dates.isLive(side.date))
                .sorted(Comparator.comparingInt(Side::date))
                .toList();
    }

    /** @param ends ascending: the other ends of the number's lowered edges */
    private Optional<Clue> strongest(long number, long[] ends, List<Side> sides) {
        return IntStream.range(0, sides.size())
                .filter(i -> Arrays.binarySearch(ends, sides.get(i).contact) >= 0)
                .mapToObj(i -> clueAt(number, sides, i))
                .flatMap(Optional::stream)
                .max(Comparator.comparingDouble(Clue::strength));
    }

    private Optional<Clue> clueAt(long number, List<Side> sides, int index) {
        Side edge = sides.get(index);
        int reach = Clue.MAX_THIRDS / 2;
        List<Side> near = sides.subList(Math.max(0, index - reach), Math.min(sides.size(), index + reach + 1)).stream()
                .filter(side -> side.contact != edge.contact && Math.abs(side.date - edge.date) <= MOST_APART)
                .toList();
        float strength = (float) near.stream()
                .mapToDouble(side -> Clue.strengthOf(edge.date, side.date))
                .sum();
        if (!Clue.isEnough(near.size(), strength)) {
            return Optional.empty();
        }
        // These triangles are only guessed. Together they weigh no more than one that is known, so as to displace few.
        long[] thirds = near.stream().mapToLong(Side::contact).toArray();
        return Optional.of(new Clue(epoch, number, edge.contact, thirds, strength / Clue.MAX_THIRDS));
    }
}
