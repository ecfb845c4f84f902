package dev.tercet.kernel;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Shares an epoch's intersections among threads, and joins their credits. */
final class Closing {
    /** Enough items that threads finish together, and no more, so that each thread keeps to a few long rows. */
    private static final int ITEMS_PER_THREAD = 32;

    private final Workers all;
    private final List<Closer> closers;
    private final List<Purse> purses;
    private final Pairs heavy = new Pairs();

    private interface Group {
        void close(Closer closer, int from, int count);
    }

    Closing(Workers all, Supplier<Closer> closer) {
        this.all = all;
        closers = Stream.generate(closer).limit(all.threads()).toList();
        purses = closers.stream().map(each -> each.purse).toList();
    }

    Credits close(Edges fresh) {
        closers.forEach(closer -> closer.open(fresh.size()));
        Workers workers = all.forEdges(fresh.size());
        inGroups(workers, fresh.size(), (closer, from, count) -> closer.close(fresh, from, count));
        gatherHeavy(workers);
        inGroups(all, heavy.length / 2, (closer, from, count) -> closer.closeHeavy(heavy.longs, from, count));
        List<Closer.Piece> pieces =
                closers.stream().flatMap(closer -> closer.pieces.stream()).toList();
        all.forEach(pieces.size(), (worker, piece) -> closers.get(worker).close(pieces.get(piece)));
        return collect(pieces.isEmpty() && heavy.length == 0 ? workers : all);
    }

    /** How many entries were compared in the last epoch. */
    long probes() {
        return total(Closer::probes);
    }

    private void inGroups(Workers workers, int edges, Group group) {
        int items = Math.min(edges, ITEMS_PER_THREAD * workers.threads());
        workers.forEach(items, (worker, item) -> {
            int to = (int) ((item + 1L) * edges / items);
            for (int from = (int) ((long) item * edges / items); from < to; from += Closer.GROUP_EDGES) {
                group.close(closers.get(worker), from, Math.min(Closer.GROUP_EDGES, to - from));
            }
        });
    }

    private void gatherHeavy(Workers workers) {
        heavy.clear();
        if (total(closer -> closer.heavy.unsorted()) > 0) {
            workers.forEach(
                    closers.size(),
                    (worker, closer) -> closers.get(closer).heavy.sort());
            for (int shard = 0; shard < Keys.SHARDS; shard++) {
                for (Closer closer : closers) {
                    closer.heavy.copyTo(heavy, shard);
                }
            }
        }
    }

    private Credits collect(Workers workers) {
        workers.forEach(purses.size(), (worker, purse) -> purses.get(purse).close());
        Credits[] shards = new Credits[Keys.SHARDS];
        workers.forEach(
                Keys.SHARDS,
                (worker, shard) -> shards[shard] = purses.get(worker).collect(purses, shard));
        int[] starts = new int[Keys.SHARDS + 1];
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            starts[shard + 1] = starts[shard] + shards[shard].size();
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
            System.arraycopy(part.subscribers(), 0, joined.subscribers(), starts[shard], part.size());
            System.arraycopy(part.closed(), 0, joined.closed(), starts[shard], part.size());
            System.arraycopy(part.contacts(), 0, joined.contacts(), starts[shard], part.size());
        });
        return joined;
    }

    private long total(ToLongFunction<Closer> figure) {
        return closers.stream().mapToLong(figure).sum();
    }
}
