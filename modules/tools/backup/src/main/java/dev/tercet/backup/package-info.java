/**
 * Backups, and clusters that start from one. A backup is the edges and the subscribers' counts at one watermark, as
 * plain sorted numbers. It says nothing of shards, machines or the cluster's seed.
 */
@NullMarked
package dev.tercet.backup;

import org.jspecify.annotations.NullMarked;
