package dev.tercet.tally;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the subscribers of a tally who have changed between two epochs. Each record has the epoch of its last
 * change, and those who have left the table are among the {@link Tombstones}. So the log between the two is not read, and
 * the cost does not grow with the time between them.
 */
final class ChangeScan {
    /** Few ids may have changed, and each page costs a round trip, so a page looks at several full ranges. */
    private static final int RANGES_PER_PAGE = 10;
    /** The node's other tasks get a turn after this many. */
    private static final int NUMBERS_PER_LOOKUP = 1_000;

    private final ReadBudget budget;
    private final long timeoutMillis;
    private final Store store;
    private final Lookup lookup;

    ChangeScan(Platform platform, ReadBudget budget, Store store) {
        this.budget = budget;
        this.timeoutMillis = platform.tuning().query().graphTimeoutMillis;
        this.store = store;
        this.lookup = new Lookup(platform, budget, store);
    }

    TallyCalls.Scanned page(TallyCalls.AskChanges ask) {
        long origin = store.identity().origin();
        Page page = new Page(Math.max(ask.since(), origin), Math.max(ask.scan().epoch(), origin));
        return store.log().reading(page.since, pinned -> {
            Lookup.requireHistory(pinned, page.since);
            long[] next = page.scan(ask.scan());
            page.addThoseWhoStayedAway();
            return new TallyCalls.Scanned(page.rows.build().toArray(), next);
        });
    }

    private final class Page {
        private final long since;
        private final long epoch;
        private final Read read = budget.begin(timeoutMillis);
        private final LongStream.Builder rows = LongStream.builder();
        private final List<Long> leavers = new ArrayList<>();
        private int listed;

        Page(long since, long epoch) {
            this.since = since;
            this.epoch = epoch;
        }

        /** Returns the shard and id to go on from, or null at the end. */
        long @Nullable [] scan(TallyCalls.AskScan from) {
            long id = from.id();
            int ranges = 0;
            for (long shard = from.shard(); shard < Table.SHARDS; ) {
                int room = Math.min(from.limit(), IdRange.MAX_IDS) - listed - leavers.size();
                // The ranges shrink with the room, so a page that is half full ends.
                if (room < listed + leavers.size() || ranges == RANGES_PER_PAGE) {
                    return new long[] {shard, id};
                }
                IdRange range = IdRange.at(epoch, store, read, (int) shard, id, room);
                Shard owners = store.table().shard((int) shard);
                if (range.size() > 0) {
                    read.offload(() -> list(range, owners));
                }
                if (range.size() == room) {
                    ranges++;
                    id += room;
                } else {
                    shard++;
                    id = 0;
                }
            }
            return null;
        }

        private void list(IdRange range, Shard shard) {
            for (int i = 0; i < range.size(); i++) {
                int id = range.id(i);
                boolean hasChanged = range.changed(i) > since;
                if (hasChanged && range.contacts(i) > 0) {
                    rows.add(shard.owner(id, epoch)).add(range.triangles(i)).add(range.contacts(i));
                    listed++;
                } else if (hasChanged) {
                    leavers.add(shard.owner(id, range.changed(i) - 1));
                }
                if (hasChanged || range.contacts(i) == 0) {
                    noteFormerOwners(shard.tombstones(), id, since);
                }
            }
        }

        private void noteFormerOwners(Tombstones tombstones, int id, long after) {
            tombstones.first(id, after).filter(left -> left.changed() <= epoch).ifPresent(left -> {
                leavers.add(left.number());
                noteFormerOwners(tombstones, id, left.changed());
            });
        }

        /** One who has come back has another id, under which its counts are listed. Zeros might overwrite those. */
        void addThoseWhoStayedAway() {
            for (int from = 0; from < leavers.size(); from += NUMBERS_PER_LOOKUP) {
                List<Long> numbers = leavers.subList(from, Math.min(leavers.size(), from + NUMBERS_PER_LOOKUP)).stream()
                        .filter(number -> number != Records.VACANT)
                        .distinct()
                        .toList();
                List<Counts> counts =
                        lookup.subscribers(numbers, List.of(epoch)).getFirst();
                read.offload(() -> IntStream.range(0, numbers.size())
                        .filter(i -> counts.get(i).edges() == 0)
                        .forEach(i -> rows.add(numbers.get(i)).add(0).add(0)));
            }
        }
    }
}
