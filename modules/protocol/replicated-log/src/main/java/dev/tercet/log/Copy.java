package dev.tercet.log;

/** A bookie that holds a ledger, and the run of its node's process in which the copy was last known to be whole. */
record Copy(String node, long incarnation) {}
