/**
 * The runtime in virtual time on one thread, with injectable faults, for tests and the simulation. No node ships it. Read
 * {@code World} first.
 */
package dev.tercet.fakes;
