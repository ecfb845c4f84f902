/**
 * Carries epochs from lanes to slices, between slices, and on to tallies, by whichever nodes and links are working. Read
 * {@code Feeds} first.
 */
package dev.tercet.feed;
