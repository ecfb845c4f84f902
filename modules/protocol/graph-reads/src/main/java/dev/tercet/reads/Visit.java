package dev.tercet.reads;

import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.store.PartStore;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** One {@link Excerpt}, on its way from the moment at which it was taken to the epoch that was asked about. */
final class Visit {
    private final int shard;
    private final Excerpt excerpt;
    private final long since;
    private final long epoch;
    private final Predicate<Changes> isNoted;
    private final LongStream.Builder arrivals = LongStream.builder();
    private long position;

    /**
     * @param since changes after this epoch are noted, up to the one asked about
     * @param isNoted which of those changes count as arrivals
     */
    Visit(int shard, Excerpt excerpt, long since, long epoch, Predicate<Changes> isNoted) {
        this.isNoted = isNoted;
        this.shard = shard;
        this.excerpt = excerpt;
        this.since = since;
        this.epoch = epoch;
    }

    int shard() {
        return shard;
    }

    Excerpt excerpt() {
        return excerpt;
    }

    /** Says where the shard stood when the excerpt was taken. That may be before the epoch, if it had been rewound. */
    void takenAt(PartStore.Reading<?> reading) {
        position = reading.position();
        reading.staged().stream().filter(changes -> changes.shard() == shard).forEach(excerpt::flip);
    }

    /** It must {@link #see} the logged changes after this epoch, and {@link #through} the next. */
    long after() {
        return Math.min(since, position);
    }

    long through() {
        return Math.max(epoch, position);
    }

    void see(Changes changes) {
        long at = changes.half().epoch();
        if (at > Math.min(epoch, position) && at <= through()) {
            excerpt.flip(changes);
        }
        if (at > since && at <= epoch && isNoted.test(changes)) {
            excerpt.forEachIn(changes, (_, neighbour) -> arrivals.add(neighbour).add(at));
        }
    }

    /** May be called once, at the end. */
    Row row() {
        return new Row(
                excerpt.neighbours(),
                excerpt.through().neighbour(),
                arrivals.build().toArray());
    }
}
