package dev.tercet.tally;

import dev.tercet.feed.Bulk;
import dev.tercet.feed.Merge;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.PackedReader;
import dev.tercet.model.RiceRows;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies an epoch some of whose credits come in {@link Bulk}. Its entry is made a shard at a time in a {@link Spool}, and
 * then appended like another replica's. So the table does not change until all the rows have come.
 */
final class BulkEpoch {
    /** Passes on all the rows for one shard. The shards are asked for in order. */
    interface Source {
        void read(int shard, Consumer<Bulk.Piece> receiver);
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final Store store;
    private final long epoch;
    private final List<byte[]> credits;
    private final Source source;
    private Counts added = Counts.ZERO;

    /** @param credits those that came in the feeds */
    BulkEpoch(Platform platform, Store store, long epoch, List<byte[]> credits, Source source) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.store = store;
        this.epoch = epoch;
        this.credits = credits;
        this.source = source;
    }

    /** Fails with NOT_READY if some rows cannot be had just now. After that or DISK_FULL it may be called again. */
    static void apply(Platform platform, Bulk bulk, Store store, Merge.Epoch epoch, List<Bulk.Note> notes) {
        int first = Bulk.bucketOf(store.identity().part(), 0);
        List<Bulk.Reader> readers = new ArrayList<>();
        try {
            for (Bulk.Note note : notes) {
                readers.add(bulk.open(new Bulk.Ask(note.finder(), epoch.epoch(), first, first + Table.SHARDS)));
            }
            Source source =
                    (shard, receiver) -> readers.forEach(reader -> reader.readBefore(first + shard + 1, receiver));
            new BulkEpoch(platform, store, epoch.epoch(), epoch.payloads(), source).apply();
        } finally {
            readers.forEach(Bulk.Reader::close);
        }
    }

    void apply() {
        store.advance(epoch - 1);
        Entry previous = store.log().span().entryAt(store.applied());
        try (Spool spool = new Spool(platform, store.identity(), "bulk")) {
            Entry entry = Entry.following(previous, epoch, previous.global());
            for (int shard = 0; shard < Table.SHARDS; shard++) {
                byte[] block = blockOf(shard);
                spool.append(block);
                entry = entry.with(shard, block);
            }
            if (entry.bytes() == Entry.HEADER_BYTES && added.equals(Counts.ZERO)) {
                store.advance(epoch);
            } else {
                Counts global = previous.global().plus(added);
                store.append(spool.as(new Entry(epoch, previous.epoch(), global, entry.digest(), entry.ends())));
            }
        }
    }

    private byte[] blockOf(int shard) {
        return store.table().withPool(memory -> {
            BulkSums sums = scheduler.offload(() -> sumOfFeeds(shard, memory));
            source.read(shard, piece -> scheduler.offload(() -> add(piece, sums)));
            return scheduler.offload(sums::toBlock);
        });
    }

    private static void add(Bulk.Piece piece, BulkSums sums) {
        RiceRows.unpack(
                new PackedReader(piece.rows()),
                piece.sign() > 0
                        ? (number, closed, gained) -> sums.add(number, closed, 0, gained)
                        : (number, opened, lost) -> sums.add(number, 0, opened, -lost));
    }

    private BulkSums sumOfFeeds(int shard, Pool memory) {
        Table table = store.table();
        BulkSums sums = new BulkSums(table.shard(shard), memory, epoch);
        CreditCodec.Sink sink = new CreditCodec.Sink() {
            @Override
            public void global(long triangles, long edges) {
                added = shard == 0 ? added.plus(new Counts(triangles, edges)) : added;
            }

            @Override
            public void row(long subscriber, long closed, long opened, long contacts) {
                if (table.shardOf(subscriber) == shard) {
                    sums.add(subscriber, closed, opened, contacts);
                }
            }

            @Override
            public void erased(long subscriber, boolean hasDays) {
                if (table.shardOf(subscriber) == shard) {
                    sums.erase(subscriber);
                }
            }
        };
        credits.forEach(
                payload -> CreditCodec.decode(payload, store.identity().part().duty(), sink));
        return sums;
    }
}
