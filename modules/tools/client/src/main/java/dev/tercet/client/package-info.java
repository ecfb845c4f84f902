/**
 * The Java client. It sends batches and asks questions over HTTP, with retries and failover. Read
 * {@code TercetClient} first, then {@code Producer}.
 */
package dev.tercet.client;
