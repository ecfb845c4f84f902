package dev.tercet.log;

import java.util.List;

/**
 * A stretch of a log that an operator has given up, since no copy of it was left. The log's document remembers it.
 *
 * @param after whatever followed this mark is gone, as far as {@code through}
 * @param wasRead records before that are gone too, but had been read. Nobody may read through {@code after} again, since
 *     they would see something else.
 * @param nodes those that had the copies
 */
public record Loss(long after, long through, boolean wasRead, List<String> nodes) {}
