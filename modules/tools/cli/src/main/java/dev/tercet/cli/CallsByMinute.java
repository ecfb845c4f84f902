package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Collects calls by their minutes. A batch has one time, so a shuffled file would otherwise take a batch for each call. */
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
        this.kept = Dates.keptAt(now - Duration.ofDays(1).toMillis());
        this.sink = sink;
    }

    @Override
    public void add(long first, long second) {
        throw new IllegalStateException("a call has no time");
    }

    @Override
    public RecordSink at(long calledAt) {
        // A call that is too old to keep its day still needs a date, since one without would leave a later date
        // standing.
        long minute = Dates.stampOf(Math.max(kept.fade(Dates.of(calledAt)), kept.daysFrom() - Dates.DAY));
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
