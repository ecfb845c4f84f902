/**
 * Between the steps of the path: carries epochs from lanes to slices, among slices, and on to tallies, round whatever
 * is down. Read {@code Feeds} first.
 */
package dev.tercet.feed;
