package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.lang.foreign.MemorySegment;

/**
 * Says what a shard file holds. A file's bytes follow from its identity and its entries alone, so replicas that rewrite
 * at the same epoch get the same file, and can repair each other page by page.
 *
 * @param duty the one whose graph it belongs to
 * @param epoch the last one whose changes are in the file
 */
public record FileIdentity(Sharding sharding, int shard, long duty, long epoch) {
    public FileIdentity {
        if (shard < 0 || shard >= sharding.shards() || epoch < 0) {
            throw new IllegalArgumentException("there is no shard " + shard + " at epoch " + epoch);
        }
    }

    /** Whether these bytes, from a disk or from a replica, are that page of this file. */
    public boolean isIntact(int page, MemorySegment bytes) {
        return Page.isIntact(bytes, salt(page));
    }

    /** Mixed into a page's CRC, so that a page from another place, shard, duty or rewrite counts as damaged. */
    int salt(int page) {
        long hash = Numbers.hash((long) sharding.shards() << Integer.SIZE | shard, sharding.seed());
        return (int) Numbers.hash(epoch, Numbers.hash(duty, hash)) + page;
    }
}
