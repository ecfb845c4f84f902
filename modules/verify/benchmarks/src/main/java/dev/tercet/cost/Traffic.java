package dev.tercet.cost;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The bytes of the calls that this node has made to other sites, in both directions, by their kind. */
final class Traffic {
    /** @param entries of shards, if the bytes are changes */
    record Sum(long bytes, long entries) {
        Sum plus(Sum other) {
            return new Sum(bytes + other.bytes, entries + other.entries);
        }
    }

    private final Map<String, Sum> sums = new ConcurrentHashMap<>();

    void add(String kind, long bytes, long entries) {
        sums.merge(kind, new Sum(bytes, entries), Sum::plus);
    }

    Map<String, Sum> byKind() {
        return Map.copyOf(sums);
    }
}
