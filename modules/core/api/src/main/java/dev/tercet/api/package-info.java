/**
 * Both ends of the data's path as Java types: records enter by {@code Ingest} and counts leave by {@code Answers}. Read
 * those two first.
 */
package dev.tercet.api;
