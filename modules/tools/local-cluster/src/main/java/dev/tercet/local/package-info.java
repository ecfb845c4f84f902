/**
 * Runs the whole path on one machine, as real processes behind emulated links, for demos and fault tests. Read
 * {@code LocalCluster} first.
 */
package dev.tercet.local;
