package dev.tercet.simulation;

import dev.tercet.platform.Holding;
import dev.tercet.platform.tuning.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds what replicas kept on their heaps to two bounds. The whole must stay within its limit in the tuning and a piece or
 * two. A piece may grow with the records of one epoch, but not with the rows that those meet.
 */
record HeapAccount(Cluster cluster, History history) {
    static final String PROMISE = "the heap is bounded";

    /** A record of two random numbers takes about 30 bytes in a message or in a change log. */
    private static final int BYTES_A_RECORD = 64;

    /** For headers, a row from each sender, and the turn of a hub. */
    private static final int SLACK_BYTES = 32 << 10;

    /** A sweep takes a share of the graph in each step, without any records. */
    private static final int STEPS_A_SWEEP = 20;

    void check() {
        Tuning tuning = cluster.scenario.tuning();
        long epochBytes = SLACK_BYTES + BYTES_A_RECORD * recordsOfAnEpoch();
        long chunkBytes = tuning.feed().chunkBytes;
        long keptBytes = tuning.closing().keptLetterBytes;
        for (Holding holding : Holding.values()) {
            long piece = cluster.most(counters -> counters.largestPiece(holding));
            long whole = cluster.most(counters -> counters.mostBytes(holding));
            long pieceLimit = switch (holding) {
                case ROUNDS -> tuning.store().roundBytes;
                case CREDITS -> chunkBytes;
                case TRANSFER, REWIND -> 0;
            };
            long wholeLimit = switch (holding) {
                // What a leader has sent, and beside it the first copies that wait for a second.
                case ROUNDS -> Math.max(2 * piece, keptBytes) + keptBytes + piece;
                case CREDITS -> tuning.closing().creditMemoryBytes + piece;
                case TRANSFER -> piece;
                case REWIND -> 2 * (chunkBytes + piece);
            };
            requireAtMost("a piece of " + holding, piece, pieceLimit + epochBytes);
            requireAtMost("all of " + holding, whole, wholeLimit);
        }
    }

    private long recordsOfAnEpoch() {
        Map<Long, Long> byStamp = new HashMap<>();
        long most = 0;
        long all = 0;
        for (Batch batch : history.batches) {
            long records = batch.ends.length / 2;
            all += records;
            most = Math.max(most, records);
            for (Batch.Attempt attempt : batch.attempts) {
                if (attempt.stamp() != null) {
                    most = Math.max(most, byStamp.merge(attempt.stamp(), records, Long::sum));
                }
            }
        }
        return most + all / STEPS_A_SWEEP;
    }

    private static void requireAtMost(String what, long bytes, long limit) {
        if (bytes > limit) {
            throw new Violation(PROMISE, what + " took " + bytes + " bytes, where " + limit + " are allowed");
        }
    }
}
