/**
 * Reads the graph as it was at any epoch of the history: a row then is the row now, with the logged changes in between
 * flipped. {@code PartReader} does that at one replica, {@code DutyRows} puts the parts' rows together, and
 * {@code GraphClient} is how queries get there.
 */
package dev.tercet.reads;
