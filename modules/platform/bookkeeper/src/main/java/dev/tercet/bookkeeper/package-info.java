/**
 * The platform's ledgers and registry in production, on embedded BookKeeper and ZooKeeper. Read {@code Storage} first,
 * and then {@code Voter} for ZooKeeper's server, {@code LocalBookie} for BookKeeper's, and {@code Identity} for whose
 * their folders are.
 */
package dev.tercet.bookkeeper;
