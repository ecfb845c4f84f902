package dev.tercet.experiments.core;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;

/**
 * A rejected design: an exact cache of recent edges that drops repeats before a pass. Each bucket is one cache line of
 * four edges, newest first. It is right only while no edge departs.
 */
final class KnownEdges {
    private static final int BUCKET_WORDS = 8;
    private static final int BATCH = 128;

    long touched;

    private final long[] cells;

    KnownEdges(long bytes) {
        cells = new long[Math.toIntExact(bytes / Long.BYTES)];
    }

    /** The records that it has not seen lately. */
    Edges sift(Edges records) {
        Edges unknown = new Edges(records.size());
        int[] buckets = new int[BATCH];
        for (int start = 0; start < records.size(); start += BATCH) {
            int count = Math.min(BATCH, records.size() - start);
            for (int i = 0; i < count; i++) {
                long hash = Numbers.hash(records.first(start + i), Numbers.hash(records.second(start + i), 1));
                buckets[i] = BUCKET_WORDS * (int) Math.unsignedMultiplyHigh(hash, cells.length / BUCKET_WORDS);
            }
            long sum = 0;
            for (int i = 0; i < count; i++) {
                sum += cells[buckets[i]] + cells[buckets[i] + BUCKET_WORDS - 1];
            }
            touched = sum;
            for (int i = 0; i < count; i++) {
                if (add(buckets[i], records.first(start + i), records.second(start + i))) {
                    unknown.add(records.first(start + i), records.second(start + i));
                }
            }
        }
        return unknown;
    }

    private boolean add(int bucket, long first, long second) {
        long found = 0;
        for (int at = bucket; at < bucket + BUCKET_WORDS; at += 2) {
            found |= (cells[at] ^ first | cells[at + 1] ^ second) - 1;
        }
        if (found >= 0) {
            System.arraycopy(cells, bucket, cells, bucket + 2, BUCKET_WORDS - 2);
            cells[bucket] = first;
            cells[bucket + 1] = second;
        }
        return found >= 0;
    }
}
