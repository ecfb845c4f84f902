package dev.tercet.graph;

import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.util.function.IntFunction;

/**
 * One group's records of an epoch, with the {@link Dates} of their calls. No pass has a later date than the next one has,
 * so an edge arrives in the pass that has its earliest. The records are asked for while the group computes.
 */
public interface Arrivals {
    interface Visitor {
        void record(long smaller, long larger, int date);
    }

    /** The same for all groups, like the two dates. */
    int passes();

    int earliestDate();

    int latestDate();

    /** Whether the records may change the dates of edges that are there already. */
    default boolean changesDates() {
        return true;
    }

    /** Whether the change log may say which dates they lower. */
    default boolean marksLowerings() {
        return true;
    }

    Edges records(int pass);

    void forEach(int pass, Visitor visitor);

    /** Records that all have one date. */
    static Arrivals of(int date, int passes, IntFunction<Edges> records) {
        return new Arrivals() {
            @Override
            public int passes() {
                return passes;
            }

            @Override
            public int earliestDate() {
                return date;
            }

            @Override
            public int latestDate() {
                return date;
            }

            @Override
            public Edges records(int pass) {
                return records.apply(pass);
            }

            @Override
            public void forEach(int pass, Visitor visitor) {
                Edges all = records(pass);
                for (int i = 0; i < all.size(); i++) {
                    visitor.record(all.first(i), all.second(i), date);
                }
            }
        };
    }
}
