package dev.tercet.kernel;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Shares an epoch's intersections among threads, and joins their credits. */
final class Closing {
    private static final int CHUNK_EDGES = 128;

    private final Workers all;
    private final Closer[] closers;
    private final Purse[] purses;

    Closing(Workers all, Supplier<Closer> closer) {
        this.all = all;
        closers = Stream.generate(closer).limit(all.threads()).toArray(Closer[]::new);
        purses = Stream.of(closers).map(each -> each.purse).toArray(Purse[]::new);
    }

    Credits close(Edges fresh) {
        for (Closer closer : closers) {
            closer.open(fresh.size());
        }
        all.forEach(
                Math.ceilDiv(fresh.size(), CHUNK_EDGES),
                (worker, chunk) -> closers[worker].close(
                        fresh, chunk * CHUNK_EDGES, Math.min(fresh.size(), (chunk + 1) * CHUNK_EDGES)));
        List<Closer.Piece> pieces = new ArrayList<>();
        for (Closer closer : closers) {
            pieces.addAll(closer.pieces);
        }
        all.forEach(pieces.size(), (worker, piece) -> closers[worker].close(pieces.get(piece)));
        return collect(pieces.isEmpty() ? all.forEdges(fresh.size()) : all);
    }

    /** How many rows were looked up and entries compared in the last epoch. */
    long probes() {
        return total(closer -> closer.probes);
    }

    private Credits collect(Workers workers) {
        workers.forEach(purses.length, (worker, purse) -> purses[purse].flush());
        Credits[] shards = new Credits[Keys.SHARDS];
        workers.forEach(Keys.SHARDS, (worker, shard) -> shards[shard] = purses[worker].collect(purses, shard));
        int[] starts = new int[Keys.SHARDS + 1];
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            starts[shard + 1] = starts[shard] + (shards[shard] == null ? 0 : shards[shard].size());
        }
        int size = starts[Keys.SHARDS];
        Credits joined = new Credits(
                total(closer -> closer.triangles),
                total(closer -> closer.edges),
                size,
                new long[size],
                new long[size],
                new int[size]);
        workers.forEach(Keys.SHARDS, (worker, shard) -> {
            Credits part = shards[shard];
            if (part != null) {
                System.arraycopy(part.subscribers(), 0, joined.subscribers(), starts[shard], part.size());
                System.arraycopy(part.closed(), 0, joined.closed(), starts[shard], part.size());
                System.arraycopy(part.contacts(), 0, joined.contacts(), starts[shard], part.size());
            }
        });
        return joined;
    }

    private long total(ToLongFunction<Closer> figure) {
        return Stream.of(closers).mapToLong(figure).sum();
    }
}
