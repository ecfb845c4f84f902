/**
 * The runtime in virtual time on one thread, with faults to order, for tests and the simulation. No node ships it. Read
 * {@code World} first.
 */
package dev.tercet.fakes;
