package dev.tercet.tally;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.stream.LongStream;

/** Pages through all of a tally's subscribers at an epoch, by shard and id. */
final class TableScan {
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
            int left = Math.min(ask.limit(), IdRange.MAX_IDS);
            for (long shard = ask.shard(); shard < Table.SHARDS; shard++, id = 0) {
                IdRange range = IdRange.at(epoch, store, read, (int) shard, id, left);
                Shard owners = store.table().shard((int) shard);
                if (range.size() > 0) {
                    read.offload(() -> list(range, owners, epoch, rows));
                }
                left -= range.size();
                if (left == 0) {
                    return new TallyCalls.Scanned(rows.build().toArray(), new long[] {shard, id + range.size()});
                }
            }
            return new TallyCalls.Scanned(rows.build().toArray(), null);
        });
    }

    private static void list(IdRange range, Shard shard, long epoch, LongStream.Builder rows) {
        for (int i = 0; i < range.size(); i++) {
            if (range.contacts(i) > 0) {
                rows.add(shard.owner(range.id(i), epoch))
                        .add(range.triangles(i))
                        .add(range.contacts(i));
            }
        }
    }
}
