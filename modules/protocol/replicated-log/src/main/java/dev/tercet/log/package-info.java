/**
 * Beneath a lane: the single-writer log that puts each batch at two sites before it is acknowledged. Read
 * {@code ReplicatedLog} first.
 */
package dev.tercet.log;
