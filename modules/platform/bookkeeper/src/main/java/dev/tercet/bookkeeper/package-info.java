/**
 * Beneath the lanes and T in production: the runtime's ledgers and registry, on embedded BookKeeper and ZooKeeper. Read
 * {@code Storage} first.
 */
package dev.tercet.bookkeeper;
