package dev.tercet.bookkeeper;

import java.util.TreeSet;

/**
 * The ledgers of which a bookie may once have had more than it has now: those from before it started, and those that it
 * has deleted since. Until it has learnt where the former end, it doubts them all. Thread-safe.
 */
final class Doubt {
    private static final int MAX_DELETED = 10_000;

    private final TreeSet<Long> deleted = new TreeSet<>();
    private long floor;
    private boolean floorKnown;

    /** @param fresh a ledger number that was drawn after the bookie's previous life had ended */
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
