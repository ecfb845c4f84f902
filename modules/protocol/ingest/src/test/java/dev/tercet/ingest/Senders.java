package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import java.util.Map;
import java.util.TreeMap;

/** Open-loop load at two nodes, each at a rate of its own. The outcomes are those that came during the last offer. */
final class Senders {
    private static final int TICKS_PER_S = 100;

    private final Cluster cluster;
    private final int records;
    private final int distinct;
    private final Map<String, Integer> saved = new TreeMap<>();
    private int refused;
    private long batches;

    /** @param distinct how many of a batch's records are edges; the rest are loops, which cost no bytes */
    Senders(Cluster cluster, int records, int distinct) {
        this(cluster, records, distinct, 0);
    }

    /** @param batches numbers up to this one are left to other senders */
    Senders(Cluster cluster, int records, int distinct, long batches) {
        this.batches = batches;
        this.cluster = cluster;
        this.records = records;
        this.distinct = distinct;
    }

    /** The rates are batches a second. */
    void offer(int seconds, String node, int perS, String otherNode, int otherPerS) {
        saved.clear();
        refused = 0;
        for (int tick = 0; tick < seconds * TICKS_PER_S; tick++) {
            if (tick % (TICKS_PER_S / perS) == 0) {
                send(node);
            }
            if (tick % (TICKS_PER_S / otherPerS) == 0) {
                send(otherNode);
            }
            cluster.world.runFor(1_000 / TICKS_PER_S);
        }
    }

    int saved(String node) {
        return saved.getOrDefault(node, 0);
    }

    int refused() {
        return refused;
    }

    void send(String node) {
        Edges batch = Cluster.batch(null, ++batches, distinct).records();
        while (batch.size() < records) {
            batch.add(1, 1);
        }
        cluster.send(node, new Ingest.Batch("p" + batches % 17, batches, batch)).whenComplete((_, failure) -> {
            if (failure == null) {
                saved.merge(node, 1, Integer::sum);
            } else {
                refused++;
            }
        });
    }
}
