package dev.tercet.tally;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The subscribers who have left a {@link Shard} but are still in the log's history, so that a question about the past
 * can tell whose an id was. Normally the history is shorter than the wait before leaving, and there are none for long.
 * They pile up while T is frozen. Thread-safe.
 */
final class Tombstones {
    /** @param changed the epoch at which the subscriber's counts fell to zero */
    record Tombstone(long number, int id, long changed) {}

    private final NavigableSet<Tombstone> byNumber = new ConcurrentSkipListSet<>(
            Comparator.comparingLong(Tombstone::number).thenComparingLong(Tombstone::changed));
    private final NavigableSet<Tombstone> byId =
            new ConcurrentSkipListSet<>(Comparator.comparingInt(Tombstone::id).thenComparingLong(Tombstone::changed));
    private final NavigableSet<Tombstone> byAge = new ConcurrentSkipListSet<>(
            Comparator.comparingLong(Tombstone::changed).thenComparingInt(Tombstone::id));

    void add(Tombstone tombstone) {
        byNumber.add(tombstone);
        byId.add(tombstone);
        byAge.add(tombstone);
    }

    List<Tombstone> all() {
        return List.copyOf(byId);
    }

    /** One for each time that the subscriber has left after changing later than the epoch. */
    Set<Tombstone> of(long number, long after) {
        return byNumber.subSet(new Tombstone(number, 0, after + 1), new Tombstone(number, 0, Long.MAX_VALUE));
    }

    /** The first subscriber with this id who changed after the epoch, if that one has left. */
    Optional<Tombstone> first(int id, long after) {
        return Optional.ofNullable(byId.higher(new Tombstone(0, id, after))).filter(found -> found.id == id);
    }

    void forgetThrough(long epoch) {
        while (oldest() <= epoch) {
            Tombstone forgotten = byAge.removeFirst();
            byNumber.remove(forgotten);
            byId.remove(forgotten);
        }
    }

    /** The least epoch of any, or the largest long if there are none. */
    long oldest() {
        return byAge.isEmpty() ? Long.MAX_VALUE : byAge.first().changed;
    }
}
