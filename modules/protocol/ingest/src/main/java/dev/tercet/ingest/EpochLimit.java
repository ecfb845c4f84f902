package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.Report;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.function.Supplier;

/**
 * <b>All lanes together stamp no more records into an epoch than the smallest heap can count.</b> A replica holds an
 * epoch's changes until they are logged, and does so again at every replay.
 *
 * <p>Each lane has an even share. But a batch cannot be split, so if that share is less than the largest batch, a rota
 * gives a few lanes in each epoch room for one, and the others share the rest. The rota follows from the epoch's number,
 * so the lanes need no messages.
 */
final class EpochLimit {
    /** How many records an epoch may have, and how many lanes share them. */
    record Budget(long records, int lanes) {}

    /** A new leader fills one part in this many of the epoch that it has inherited, so ordinary batches need not wait. */
    private static final int INHERITED_ONE_IN = 16;

    private final long mostRecords;
    private final int lane;
    private final Supplier<Budget> budget;
    private long epoch;
    private long taken;
    private long inherited = -1;

    /** @param lane its place among all of the cluster's lanes */
    EpochLimit(AdmissionTuning tuning, int parts, int lane, Supplier<Budget> budget) {
        this.mostRecords = Math.max(Ingest.MAX_RECORDS, parts * tuning.epochRecordsPerPart);
        this.lane = lane;
        this.budget = budget;
    }

    /** At worst, every record is a new edge for each of the node's duties, and falls to the parts that it has. */
    static long recordsThatFit(Report node, AdmissionTuning tuning) {
        long duties = node.graphs().stream()
                .mapToInt(graph -> graph.part().duty())
                .distinct()
                .count();
        // A node that is starting has not reported its duties yet, and a site usually has two.
        long fitting =
                (node.heapBytes() - tuning.reservedHeapBytes) / (Math.max(2, duties) * tuning.heapBytesPerRecord);
        return Math.max(tuning.minEpochRecords, fitting);
    }

    /** This lane's share of the epoch. */
    long records(long of) {
        Budget all = budget.get();
        if (all.records / all.lanes >= Ingest.MAX_RECORDS) {
            return Math.min(mostRecords, all.records / all.lanes);
        }
        long onRota = Math.max(1, all.records / 2 / Ingest.MAX_RECORDS);
        return Math.floorMod(lane - of * onRota, all.lanes) < onRota
                ? Ingest.MAX_RECORDS
                : (all.records - onRota * Ingest.MAX_RECORDS) / (all.lanes - onRota);
    }

    /** The lane's last leader has left this epoch open, and may have used all of its share. */
    void inherit(long open) {
        inherited = open;
    }

    boolean hasRoom(long in, int records) {
        long share = in == inherited ? records(in) / INHERITED_ONE_IN : records(in);
        return records == 0 || (in == epoch ? taken : 0) + records <= share;
    }

    void add(long into, int records) {
        taken = into == epoch ? taken + records : records;
        epoch = into;
    }
}
