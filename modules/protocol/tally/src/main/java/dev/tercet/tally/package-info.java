/**
 * After the graphs: adds up their credits for each subscriber, and keeps enough history to answer at T. Read
 * {@code Tallies} first, then {@code Store}.
 */
package dev.tercet.tally;
