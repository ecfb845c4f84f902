package dev.tercet.tally;

import dev.tercet.platform.Read;

/**
 * A copy of some consecutive records of a shard, which is taken back to a past epoch. An id's counts are zero whenever it
 * changes hands, so its past counts are its present ones less all its later changes, whoever they belonged to.
 */
final class IdRange {
    /** Records are copied while the node's other tasks wait, so a range must be short. */
    static final int MAX_IDS = 50_000;

    private final int shard;
    private final int firstId;
    private final long[] triangles;
    private final long[] contacts;
    private final long[] changed;
    private final long copiedEpoch;

    private IdRange(Store store, int shard, long firstId, int most) {
        Records records = store.table().shard(shard).records();
        this.shard = shard;
        this.firstId = (int) Math.min(firstId, records.size());
        this.copiedEpoch = store.lastEntryEpoch();
        triangles = new long[Math.min(Math.min(most, MAX_IDS), records.size() - this.firstId)];
        contacts = new long[size()];
        changed = new long[size()];
        for (int i = 0; i < size(); i++) {
            triangles[i] = records.triangles(id(i));
            contacts[i] = records.contacts(id(i));
            changed[i] = records.changed(id(i));
        }
    }

    /** The caller must keep the log's entries after the epoch readable. */
    static IdRange at(long epoch, Store store, Read read, int shard, long firstId, int most) {
        IdRange range = store.settled(() -> new IdRange(store, shard, firstId, most));
        if (range.size() > 0) {
            read.run(store.log().span().between(epoch, range.copiedEpoch).reversed().stream()
                    .<Read.Job>map(stored -> _ -> range.undo(stored))
                    .toList());
        }
        return range;
    }

    int size() {
        return triangles.length;
    }

    int id(int index) {
        return firstId + index;
    }

    long triangles(int index) {
        return triangles[index];
    }

    long contacts(int index) {
        return contacts[index];
    }

    /** No change up to the epoch is later than this, except those of subscribers who have handed the id over since. */
    long changed(int index) {
        return changed[index];
    }

    /** The newest entry must come first, so that each id ends up pointing to its last change before them all. */
    private long undo(Stored stored) {
        Block block = stored.read(shard, 1)[0];
        if (block != null) {
            int end = block.firstRowFrom(firstId + size());
            for (int row = block.firstRowFrom(firstId); row < end; row++) {
                int index = block.id(row) - firstId;
                triangles[index] -= block.triangles(row);
                contacts[index] -= block.contacts(row);
                changed[index] = block.back(row) == 0 ? Long.MIN_VALUE : stored.epoch() - block.back(row);
            }
        }
        return stored.cost(shard);
    }
}
