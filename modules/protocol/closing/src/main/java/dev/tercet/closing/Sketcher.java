package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Sketch;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.store.PartStore;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's change log as {@link Sketch}es, for the {@link Tracer} at a site that stands by. It makes them only
 * when they are read, and beside the leader, so no count waits for them. An epoch that is too large to hold on the heap at
 * once gets an empty sketch.
 */
final class Sketcher implements FeedSource {
    /** The first cluster format whose nodes all serve sketches. */
    static final int FORMAT = 11;

    /** What a record or an entry takes of the heap while it is sketched or traced. */
    private static final int HEAP_BYTES_EACH = 50;

    /** A node may sketch or trace a few epochs at once, each in one of this many equal shares of its heap. */
    private static final int HEAP_SHARES = 6;

    private record Kept(Shares shares, long sinceMillis) {}

    private final Platform platform;
    private final ClosingTuning tuning;
    private final int index;
    private final PartStore store;
    private final LongConsumer heap;

    /** The records of the latest epochs. A sketch of any other writes its edges out. */
    private final TreeMap<Long, Kept> recent = new TreeMap<>();

    private boolean isWanted;

    Sketcher(Surroundings node, Part part, Scope scope, PartStore store) {
        this.platform = node.platform();
        this.tuning = platform.tuning().closing();
        this.index = part.index();
        this.store = store;
        this.heap = platform.heap().gauge(scope);
    }

    /** Whether this node has the heap for a sketch of so many records and entries together. */
    static boolean fits(Platform platform, long size) {
        return size * HEAP_BYTES_EACH * HEAP_SHARES <= platform.heap().heapBytes();
    }

    void remember(long epoch, Shares shares) {
        if (isWanted && fits(platform, shares.count())) {
            recent.put(epoch, new Kept(shares, platform.scheduler().monotonicMillis()));
        }
        while (recent.size() > 1 && !fits(platform, total(Shares::count))) {
            recent.pollFirstEntry();
        }
        heap.accept(total(Shares::bytes));
    }

    /**
     * To be called several times a second.
     *
     * @param isAsking whether this replica asks the shadow site to stand by
     */
    void review(boolean isAsking) {
        isWanted = isAsking;
        long oldestMillis = platform.scheduler().monotonicMillis() - tuning.sketchedMillis;
        recent.values().removeIf(kept -> kept.sinceMillis < oldestMillis);
        heap.accept(total(Shares::bytes));
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        Chunk logged = store.readLog(after);
        return new Chunk(
                logged.through(),
                logged.items().stream()
                        .map(item -> {
                            Kept kept = recent.get(item.epoch());
                            byte[] body =
                                    platform.scheduler().offload(() -> sketch(item, kept == null ? null : kept.shares));
                            return new Chunk.Item(item.epoch(), Sections.of(0, body, body.length));
                        })
                        .toList());
    }

    private byte[] sketch(Chunk.Item logged, @Nullable Shares shares) {
        List<Changes> changes = store.decode(logged);
        long records = shares == null ? 0 : shares.count();
        if (!fits(platform, records + changes.stream().mapToLong(Changes::size).sum())) {
            return new byte[0];
        }
        Sketch sketch = new Sketch(store.grouping(), index, changes);
        return sketch.encode(
                shares != null && sketch.gainsFrom(records) ? shares.records() : new Edges(0),
                tuning.leastLetterEntries);
    }

    private long total(ToLongFunction<Shares> measure) {
        return recent.values().stream().map(Kept::shares).mapToLong(measure).sum();
    }
}
