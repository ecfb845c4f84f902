package dev.tercet.reads;

import dev.tercet.graph.Changes;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.EdgeChanges.Place;
import dev.tercet.store.PartStore;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** One page of the edges whose dates were lowered, from a part's log. It ends early if it is full, or time is up. */
final class LoweredEdges {
    /** Time is checked after so many epochs. A scan that is on time asks for fewer. */
    private static final int EPOCHS_AT_ONCE = 128;

    private final Lowerings.Stretch ask;
    private final NavigableSet<Place> edges = new TreeSet<>();
    private Place through;
    private boolean hasLive;

    private LoweredEdges(Lowerings.Stretch ask) {
        this.ask = ask;
        this.through = Place.endOf(ask.through());
    }

    /** @param onlyLive whether to leave out those that can reveal no ring */
    static LoweredEdges read(Platform platform, PartStore store, Read read, Lowerings.Stretch ask, boolean onlyLive) {
        Scheduler scheduler = platform.scheduler();
        long endMillis = scheduler.monotonicMillis() + platform.tuning().query().searchMillis;
        LoweredEdges page = new LoweredEdges(ask);
        long epoch = ask.after().epoch() - 1;
        while (Place.endOf(epoch).compareTo(page.through) < 0) {
            long after = epoch;
            epoch = Math.min(ask.through(), after + EPOCHS_AT_ONCE);
            store.scanLowerings(after, epoch, read, changes -> {
                if (!onlyLive || changes.lowersLiveDates()) {
                    page.add(store, changes);
                }
            });
            if (scheduler.monotonicMillis() >= endMillis) {
                page.through = Collections.min(List.of(page.through, Place.endOf(epoch)));
            }
        }
        return page;
    }

    static long[] endsOf(Collection<Place> edges) {
        return edges.stream()
                .flatMapToLong(edge -> LongStream.of(edge.smaller(), edge.larger()))
                .toArray();
    }

    List<Place> edges() {
        return List.copyOf(edges);
    }

    /** It has all up to this place. */
    Place through() {
        return through;
    }

    Lowerings.Listed listed() {
        return new Lowerings.Listed(endsOf(edges), hasLive, through.equals(Place.endOf(ask.through())));
    }

    private void add(PartStore store, Changes changes) {
        hasLive |= changes.lowersLiveDates();
        changes.forEach((key, larger) -> {
            Place edge = new Place(changes.half().epoch(), store.sharding().number(key), larger);
            if (edge.compareTo(ask.after()) > 0 && edge.compareTo(through) <= 0) {
                edges.add(edge);
                if (edges.size() > ask.limit()) {
                    edges.pollLast();
                    through = edges.last();
                }
            }
        });
    }
}
