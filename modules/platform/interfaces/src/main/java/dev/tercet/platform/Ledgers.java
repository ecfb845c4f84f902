package dev.tercet.platform;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Append-only ledgers, each on the bookies of the same few nodes for its whole life. Every future is done within a bounded
 * time. Only {@link #create}, {@link #leftBefore} and {@link #delete} need the registry's quorum.
 *
 * <p>A bookie cannot tell that its disk is old. So once it has restarted, it takes no more appends to the ledgers from
 * before, and never again claims that one of their entries is absent.
 */
public interface Ledgers {
    int MAX_ENTRY_BYTES = 1 << 20;

    interface Writer {
        long id();

        /**
         * Entries are numbered from 0. Futures are done in order, once the entry is fsynced by all the bookies. After the
         * first failure (FENCED or NO_REPLY) all later appends fail too, though any of them may be on a disk.
         */
        CompletableFuture<Void> append(byte[] entry);

        /** The node whose refusal ended the ledger, or else those that have yet to store the oldest unconfirmed entry. */
        default List<String> laggards() {
            return List.of();
        }

        /** Frees local resources, without telling the bookies or closing the ledger. */
        void abandon();
    }

    enum Presence {
        FOUND,
        /** This bookie never had the entry. */
        ABSENT,
        /** The bookie does not have it, or has it damaged, but may have had it. */
        UNSURE
    }

    /**
     * @param bytes empty unless the entry was found
     * @param failsChecksum whether the bookie is unsure because it has the entry, but not intact
     */
    record Entry(Presence presence, byte[] bytes, boolean failsChecksum) {
        public Entry(Presence presence, byte[] bytes) {
            this(presence, bytes, false);
        }

        public static Entry damaged() {
            return new Entry(Presence.UNSURE, new byte[0], true);
        }

        public static Entry notFound(Presence presence) {
            return new Entry(presence, new byte[0]);
        }
    }

    /** The log and term that created a ledger. It lets a later leader find ledgers that were never recorded. */
    record Author(String log, long term) {
        public boolean precedes(Author other) {
            return log.equals(other.log) && term < other.term;
        }
    }

    CompletableFuture<Writer> create(Author author, String... nodes);

    /** The ledgers that the same log's earlier writers created, and nobody has deleted. */
    CompletableFuture<List<Long>> leftBefore(Author author);

    /**
     * Makes one bookie refuse further appends. Returns an entry that the writer had seen confirmed by all bookies, not
     * necessarily the last, or -1.
     */
    CompletableFuture<Long> fence(String node, long ledger);

    /** Reads from one bookie, whether or not the entry was confirmed. */
    CompletableFuture<Entry> read(String node, long ledger, long entry);

    /**
     * Has one bookie read entries back from its disk and verify their checksums, without sending them. Returns how many
     * in a row are intact, from the given one on. The bookie may stop early, so only 0 means that an entry is damaged or
     * missing.
     */
    CompletableFuture<Long> countIntact(String node, long ledger, long firstEntry);

    CompletableFuture<Void> delete(long ledger);

    /**
     * Has this node's bookie begin new files. It is done once no file has any bytes of the ledgers that were
     * deleted before the call. A bookie that keeps each ledger apart has nothing to do.
     */
    default CompletableFuture<Void> replaceLocalFiles() {
        return CompletableFuture.completedFuture(null);
    }
}
