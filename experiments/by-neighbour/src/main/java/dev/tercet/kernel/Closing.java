package dev.tercet.kernel;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Shares an epoch's intersections among threads, and joins their credits. */
final class Closing {
    /** Enough that threads finish together. */
    private static final int ITEMS_PER_THREAD = 32;

    private static final int SHARES_PER_THREAD = 4;

    private final Workers all;
    private final List<Intersector> intersectors;
    private final List<Purse> purses;
    private final List<Heavy> heavies;

    Closing(Workers all, Supplier<Intersector> intersector) {
        this.all = all;
        intersectors = Stream.generate(intersector).limit(all.threads()).toList();
        purses = intersectors.stream().map(each -> each.purse).toList();
        heavies = intersectors.stream().map(each -> each.heavy).toList();
    }

    Credits close(Edges fresh, BusyRows busy) {
        intersectors.forEach(intersector -> intersector.open(fresh.size(), busy));
        Workers workers = all.forEdges(fresh.size());
        closeInGroups(workers, fresh);
        List<Heavy.Share> shares = shareHeavy(workers);
        all.forEach(shares.size(), (worker, share) -> intersectors.get(worker).close(heavies, shares.get(share)));
        List<Intersector.Piece> pieces = intersectors.stream()
                .flatMap(intersector -> intersector.pieces.stream())
                .toList();
        all.forEach(pieces.size(), (worker, piece) -> intersectors.get(worker).close(pieces.get(piece)));
        return collect(pieces.isEmpty() && shares.isEmpty() ? workers : all);
    }

    /** Whether an edge of the last epoch was never sifted here, so that its smaller number's row still lacks it. */
    boolean metUnsifted() {
        return intersectors.stream().anyMatch(intersector -> intersector.metUnsifted);
    }

    /** How many entries were compared in the last epoch. */
    long probes() {
        return total(Intersector::probes);
    }

    private void closeInGroups(Workers workers, Edges fresh) {
        int edges = fresh.size();
        int items = Math.min(edges, ITEMS_PER_THREAD * workers.threads());
        workers.forEach(items, (worker, item) -> {
            int to = (int) ((item + 1L) * edges / items);
            for (int from = (int) ((long) item * edges / items); from < to; from += Intersector.GROUP_EDGES) {
                intersectors.get(worker).close(fresh, from, Math.min(Intersector.GROUP_EDGES, to - from));
            }
        });
    }

    /**
     * A shard's edges stay together, so that each long row has one reader, unless that would keep the others waiting.
     */
    private List<Heavy.Share> shareHeavy(Workers workers) {
        long edges = total(intersector -> intersector.heavy.aside.unsorted());
        if (edges == 0) {
            return List.of();
        }
        workers.forEach(
                heavies.size(), (worker, heavy) -> heavies.get(heavy).aside.sort());
        int most = Math.clamp(edges / ((long) SHARES_PER_THREAD * all.threads()), 1, Heavy.MAX_SHARE_EDGES);
        List<Heavy.Share> shares = new ArrayList<>();
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            int count = 0;
            for (Heavy heavy : heavies) {
                count += heavy.aside.count(shard);
            }
            for (int from = 0; from < count; from += most) {
                shares.add(new Heavy.Share(shard, from, Math.min(most, count - from)));
            }
        }
        shares.sort(Comparator.comparingInt(share -> -share.count()));
        return shares;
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
                total(intersector -> intersector.triangles),
                total(intersector -> intersector.edges),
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

    private long total(ToLongFunction<Intersector> figure) {
        return intersectors.stream().mapToLong(figure).sum();
    }
}
