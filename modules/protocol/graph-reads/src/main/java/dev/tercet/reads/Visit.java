package dev.tercet.reads;

import dev.tercet.graph.Calendar;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Shard;
import dev.tercet.graph.Value;
import dev.tercet.graph.ValueExcerpt;
import dev.tercet.store.PartStore;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One {@link Excerpt}, on its way from the moment at which it was taken to the epoch that was asked about. */
final class Visit {
    private final int shard;
    private final Excerpt excerpt;
    private final long since;
    private final long epoch;
    private final boolean notesAll;
    private final LongStream.Builder events = LongStream.builder();
    private @Nullable ValueExcerpt values;
    private long position;

    /**
     * @param since arrivals and departures after this epoch are noted, up to the one asked about
     * @param notesAll whether a move counts as an arrival
     */
    Visit(int shard, Excerpt excerpt, long since, long epoch, boolean notesAll) {
        this.notesAll = notesAll;
        this.shard = shard;
        this.excerpt = excerpt;
        this.since = since;
        this.epoch = epoch;
    }

    /** 1 for arrivals, -1 for departures, and 0 for entries that only move. */
    static int signOf(Changes changes) {
        return changes.isMove() ? 0 : changes.half().departures() ? -1 : 1;
    }

    int shard() {
        return shard;
    }

    Excerpt excerpt() {
        return excerpt;
    }

    /** Takes the entries' values too, while the shard is still locked. They then go to the epoch with the entries. */
    void takeValues(Shard from, List<Changes> staged) {
        values = ValueExcerpt.before(undo(staged), from, excerpt);
    }

    /** Says where the shard stood when the excerpt was taken. That may be before the epoch, if it had been rewound. */
    void takenAt(PartStore.Reading<?> reading) {
        position = reading.position();
        if (values == null) {
            undo(reading.staged());
        }
    }

    /** Returns those that are of this shard. */
    private List<Changes> undo(List<Changes> staged) {
        List<Changes> own =
                staged.stream().filter(changes -> changes.shard() == shard).toList();
        own.forEach(changes -> excerpt.forEachIn(changes, excerpt::flip));
        return own;
    }

    /** It must {@link #see} the logged changes after this epoch, and {@link #through} the next. */
    long after() {
        return Math.min(since, position);
    }

    long through() {
        return Math.max(epoch, position);
    }

    void see(Changes changes) {
        if (values != null || !changes.isOfAges()) {
            excerpt.forEachChangeIn(
                    changes,
                    (key, neighbour, change) -> see(changes.half().epoch(), signOf(changes), key, neighbour, change));
        }
    }

    /** Once it has seen all changes. It must have {@link #takeValues taken} the values. */
    int date(long key, long larger) {
        return Objects.requireNonNull(values).date(key, larger);
    }

    /** Once it has seen all changes. The calendar is that of the epoch asked about. */
    long lastSeen(Calendar calendar, Excerpt.Place entry) {
        return Objects.requireNonNull(values).lastSeen(calendar, epoch, entry.key(), entry.neighbour());
    }

    private boolean isOnTheWay(long at) {
        return at > Math.min(epoch, position) && at <= through();
    }

    /** One change to an entry that the excerpt covers. */
    void see(long at, int sign, long key, long neighbour, long change) {
        if (values != null && isOnTheWay(at)) {
            values.see(key, neighbour, change, at - epoch);
        }
        if (!Value.flips(change)) {
            return;
        }
        // The values may just have shortened the excerpt.
        if (isOnTheWay(at) && excerpt.covers(key, neighbour)) {
            excerpt.flip(key, neighbour);
        }
        if (at > since && at <= epoch && (sign != 0 || notesAll)) {
            events.add(neighbour).add(sign < 0 ? -at : at);
        }
    }

    /** May be called once, at the end. */
    Row row() {
        LongStream.Builder dates = LongStream.builder();
        if (values != null) {
            excerpt.forEach((key, neighbour) -> dates.add(neighbour).add(date(key, neighbour)));
        }
        return new Row(
                excerpt.neighbours(),
                excerpt.through().neighbour(),
                events.build().toArray(),
                dates.build().toArray());
    }
}
