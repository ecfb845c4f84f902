package dev.tercet.tally;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Pages through all of a tally's subscribers at an epoch, by shard and id. An id's counts are zero whenever it changes
 * hands, so its past counts are its present ones less all its later changes, whoever they belonged to.
 */
final class TableScan {
    /** Records are copied while the node's other tasks wait, so a page must be short. */
    private static final int MAX_IDS = 50_000;

    /** The counts of a range of ids, as they were after one entry. */
    private record Copy(int shard, int firstId, long[] triangles, long[] contacts, long entry) {}

    private final ReadBudget budget;
    private final long timeoutMillis;
    private final Store store;

    TableScan(Platform platform, ReadBudget budget, Store store) {
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().graphTimeoutMillis;
        this.store = store;
    }

    TallyCalls.Scanned page(TallyCalls.AskScan ask) {
        long epoch = Math.max(ask.epoch(), store.identity().origin());
        Read read = budget.begin(timeoutMillis);
        return store.log().reading(epoch, pinned -> {
            Lookup.requireHistory(pinned, epoch);
            LongStream.Builder rows = LongStream.builder();
            long id = ask.id();
            int left = Math.min(ask.limit(), MAX_IDS);
            for (long shard = ask.shard(); shard < Table.SHARDS; shard++, id = 0) {
                Copy copy = copy((int) shard, id, left);
                Span span = store.log().span();
                if (copy.contacts.length > 0) {
                    read.run(span.between(epoch, copy.entry).stream()
                            .<Read.Job>map(stored -> _ -> undo(copy, stored))
                            .toList());
                    read.offload(() -> list(copy, epoch, rows));
                }
                left -= copy.contacts.length;
                if (left == 0) {
                    return new TallyCalls.Scanned(
                            rows.build().toArray(), new long[] {shard, id + copy.contacts.length});
                }
            }
            return new TallyCalls.Scanned(rows.build().toArray(), null);
        });
    }

    private Copy copy(int shard, long firstId, int most) {
        Records records = store.table().shard(shard).records();
        return store.settled(() -> {
            int first = (int) Math.min(firstId, records.size());
            long[] triangles = new long[Math.min(most, records.size() - first)];
            long[] contacts = new long[triangles.length];
            Arrays.setAll(triangles, i -> records.get(first + i, Records.TRIANGLES));
            Arrays.setAll(contacts, i -> records.get(first + i, Records.CONTACTS));
            return new Copy(shard, first, triangles, contacts, store.lastEntryEpoch());
        });
    }

    private static long undo(Copy copy, Stored stored) {
        Block block = stored.read(copy.shard, 1)[0];
        if (block != null) {
            int end = block.firstRowFrom(copy.firstId + copy.contacts.length);
            for (int row = block.firstRowFrom(copy.firstId); row < end; row++) {
                copy.triangles[block.id(row) - copy.firstId] -= block.triangles(row);
                copy.contacts[block.id(row) - copy.firstId] -= block.contacts(row);
            }
        }
        return stored.cost(copy.shard);
    }

    private void list(Copy copy, long epoch, LongStream.Builder rows) {
        Shard shard = store.table().shard(copy.shard);
        for (int i = 0; i < copy.contacts.length; i++) {
            if (copy.contacts[i] > 0) {
                rows.add(shard.owner(copy.firstId + i, epoch))
                        .add(copy.triangles[i])
                        .add(copy.contacts[i]);
            }
        }
    }
}
