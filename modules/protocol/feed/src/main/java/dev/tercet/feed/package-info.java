/**
 * Carries epochs from lanes to graphs, between their replicas, and on to tallies, by whichever nodes and links are working. Read
 * {@code Feeds} first.
 */
package dev.tercet.feed;
