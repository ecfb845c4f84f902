package dev.tercet.bookkeeper;

import java.util.TreeSet;

/**
 * The ledgers for which a bookie cannot be sure that it still has all that it once had. They are those from before it
 * started, since its disk may be an old copy, and those that it has deleted since. Until it has learnt the first ledger
 * number of this run, it doubts every ledger. Thread-safe.
 */
final class Doubt {
    private static final int MAX_DELETED = 10_000;

    private final TreeSet<Long> deleted = new TreeSet<>();
    private long floor;
    private boolean floorKnown;

    /** @param fresh a ledger number that was drawn after the bookie's previous run had ended */
    synchronized void beganAt(long fresh) {
        floor = Math.max(floor, fresh);
        floorKnown = true;
    }

    synchronized boolean covers(long ledger) {
        return !floorKnown || ledger < floor || deleted.contains(ledger);
    }

    /** Returns whether the ledger is in doubt, and if so makes sure that it always will be. */
    synchronized boolean coversForGood(long ledger) {
        if (!floorKnown) {
            floor = Math.max(floor, ledger + 1);
        }
        return covers(ledger);
    }

    synchronized void deleted(long ledger) {
        deleted.add(ledger);
        if (deleted.size() > MAX_DELETED) {
            floor = Math.max(floor, deleted.removeFirst() + 1);
        }
    }
}
