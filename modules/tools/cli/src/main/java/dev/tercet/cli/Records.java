package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.reading.Ids;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SubscriberReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one file, in their order, into records. */
final class Records {
    private final Totals totals = new Totals();
    private final RoundedNumbers rounded;
    private final Ids ids;
    private final @Nullable TimeColumn time;
    private final RecordSink sink;

    Records(InputFile file, Ids ids, @Nullable TimeColumn time, RecordSink sink) {
        this.rounded = new RoundedNumbers(file);
        this.time = time;
        this.ids = ids;
        this.sink = sink;
    }

    Ids ids() {
        return ids;
    }

    /**
     * @param label the row's first field that is not empty, unless that is one of the two
     * @param when the fields that hold the call's time, if that is wanted
     */
    void add(@Nullable Object caller, @Nullable Object callee, String label, List<? extends @Nullable Object> when)
            throws Rejected {
        String first = SubscriberReader.text(caller);
        String second = SubscriberReader.text(callee);
        if (!ids.areAsWritten()
                && totals.isSum(
                        Math.max(0, SubscriberReader.digits(first)), Math.max(0, SubscriberReader.digits(second)))) {
            throw new Rejected(Totals.REASON + "; if it is an edge, give --any-id");
        } else if (Totals.isLabel(label)) {
            throw new Rejected(Totals.REASON);
        }
        RecordSink target = time == null ? sink : sink.at(time.read(when));
        ids.readPair(first, second, ids.areTelephoneNumbers() ? rounded.gate(first, second, target) : target);
    }

    /** Whether records wait for later rows to show that the numbers are not rounded. */
    boolean isHolding() {
        return rounded.isHolding();
    }

    /** Passes those on. It must be called after the last row. */
    void release() {
        rounded.release();
    }
}
