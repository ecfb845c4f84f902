package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.client.CallTimeLimits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Collects calls by their minutes. A shuffled file would otherwise take a run, or even a batch, for each call. */
final class CallsByMinute implements RecordSink {
    /** 32 MB. */
    static final int HELD_RECORDS = 1 << 21;

    private final int mostHeld;
    private final Dates kept;
    private final LongFunction<RecordSink> sink;
    private final SortedMap<Long, Edges> held = new TreeMap<>();
    private int heldRecords;

    /**
     * @param now the calls of days whose minutes the cluster no longer keeps then go together
     * @param sink takes the calls of a minute
     */
    CallsByMinute(int mostHeld, long now, LongFunction<RecordSink> sink) {
        this.mostHeld = mostHeld;
        this.kept = CallTimeLimits.keptAt(now);
        this.sink = sink;
    }

    @Override
    public void add(long first, long second) {
        throw new IllegalStateException("a call has no time");
    }

    @Override
    public RecordSink at(long calledAt) {
        long minute = CallTimeLimits.ofBatch(calledAt, kept);
        return (first, second) -> {
            held.computeIfAbsent(minute, _ -> new Edges(0)).add(first, second);
            if (++heldRecords == mostHeld) {
                send();
            }
        };
    }

    /** Passes on all that it holds. */
    void send() {
        held.forEach((minute, records) -> {
            RecordSink dated = sink.apply(minute);
            for (int i = 0; i < records.size(); i++) {
                dated.add(records.first(i), records.second(i));
            }
        });
        held.clear();
        heldRecords = 0;
    }
}
