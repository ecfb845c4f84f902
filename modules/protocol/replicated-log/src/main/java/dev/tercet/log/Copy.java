package dev.tercet.log;

/** A bookie that holds a ledger, and its node's boot number when the copy was last known to be complete. */
record Copy(String node, long incarnation) {}
