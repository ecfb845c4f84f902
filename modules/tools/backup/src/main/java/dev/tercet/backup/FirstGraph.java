package dev.tercet.backup;

import dev.tercet.graph.Sharding;
import dev.tercet.model.Dates;
import dev.tercet.tally.FirstDays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The graph with which a cluster is founded. Several threads may read it at once. */
public interface FirstGraph {
    interface SubscriberSink {
        void add(long number, long triangles, long contacts);
    }

    interface EntrySink {
        /**
         * @param lastSeen a stamp, which may be any later one if it is not known
         * @param date of the edge's first call. Only the smaller end's counts
         */
        void add(long key, long neighbour, long lastSeen, int date);

        default void add(long key, long neighbour, long lastSeen) {
            add(key, neighbour, lastSeen, Dates.NONE);
        }
    }

    /**
     * What was closed before the cluster began.
     *
     * @param began the stamp after which the days have every closing
     * @param closings by the day since 1970. Each gives its numbers to a sink.
     */
    record Days(long began, Map<Long, Consumer<FirstDays.Sink>> closings) {}

    default Optional<Days> days() {
        return Optional.empty();
    }

    long triangles();

    long edges();

    /** Everybody who has a contact, in the same order on every machine. */
    void subscribers(SubscriberSink sink);

    /**
     * The key of each of the shard's subscribers with each of its neighbours, ascending by both. A graph that has sliced
     * its hubs gives the shard's slices instead of their rows, and the list of hubs.
     */
    void entries(Sharding sharding, int shard, EntrySink sink);
}
