/**
 * The last step of the path: fixes a question's watermark, and gathers the counts at it from tallies and graphs. Read
 * {@code Answerer} first.
 */
package dev.tercet.query;
