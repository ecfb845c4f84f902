/** Runs the replicas of each part's graph: a leader computes an epoch's changes and credits, and followers copy them. */
package dev.tercet.closing;
