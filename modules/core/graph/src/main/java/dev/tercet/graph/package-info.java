/**
 * The graph on disk, sharded by subscriber, and the steps that count its triangles.
 *
 * <p>Read {@code Pass} for an epoch's steps, {@code Intersector} for the rule that credits each triangle once,
 * {@code Hubs} for sliced rows, {@code Shard} for deltas and rewrites, and {@code ShardFile} for the format. Nothing here starts a thread, reads a
 * clock or opens a file: pages come through {@code PageReader} and leave through {@code PageSink}.
 */
package dev.tercet.graph;
