/**
 * Outside the cluster, at both ends of the path: sends batches and asks questions over HTTP, with retries. Read
 * {@code TercetClient} first, then {@code Producer}.
 */
package dev.tercet.client;
