package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.List;

/** The records of one batch, in runs that share the time of their calls. That of undated ones is {@link Ingest#ANY_TIME}. */
final class DatedRecords {
    private final Edges records;
    private final List<Offsets.Run> ended = new ArrayList<>();
    private int lastRunStart;
    private long lastCalledAt = Ingest.ANY_TIME;

    DatedRecords(int capacity) {
        records = new Edges(capacity);
    }

    void add(long first, long second, long calledAt) {
        if (beginsAnotherRun(calledAt)) {
            ended.add(lastRun());
            lastRunStart = size();
        }
        lastCalledAt = calledAt;
        records.add(first, second);
    }

    boolean beginsAnotherRun(long calledAt) {
        return calledAt != lastCalledAt && size() > lastRunStart;
    }

    long lastCalledAt() {
        return lastCalledAt;
    }

    int size() {
        return records.size();
    }

    Edges records() {
        return records;
    }

    int runCount() {
        return ended.size() + 1;
    }

    List<Offsets.Run> runs() {
        List<Offsets.Run> all = new ArrayList<>(ended);
        all.add(lastRun());
        return all;
    }

    DatedRecords piece(int from, int until) {
        DatedRecords piece = new DatedRecords(until - from);
        int start = 0;
        for (Offsets.Run run : runs()) {
            for (int i = Math.max(from, start); i < Math.min(until, start + run.records()); i++) {
                piece.add(records.first(i), records.second(i), run.calledAt());
            }
            start += run.records();
        }
        return piece;
    }

    private Offsets.Run lastRun() {
        return new Offsets.Run(size() - lastRunStart, lastCalledAt);
    }
}
