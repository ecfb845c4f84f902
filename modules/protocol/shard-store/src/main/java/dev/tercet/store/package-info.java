/**
 * Keeps replicas of the graph on disk. A replica is a change log and one file for each shard, and each of these can be
 * fetched from any other replica. {@link dev.tercet.store.PartStore} is the place to start reading.
 */
@NullMarked
package dev.tercet.store;

import org.jspecify.annotations.NullMarked;
