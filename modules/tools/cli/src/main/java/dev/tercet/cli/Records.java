package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one file, in their order, into records. */
final class Records {
    private final Totals totals = new Totals();
    private final Ids ids;
    private final RecordSink sink;

    Records(Ids ids, RecordSink sink) {
        this.ids = ids;
        this.sink = sink;
    }

    /** @param label the row's first field that is not empty, unless that is one of the two */
    void add(@Nullable Object caller, @Nullable Object callee, String label) throws Rejected {
        String first = SubscriberReader.text(caller);
        String second = SubscriberReader.text(callee);
        if (totals.isSum(Math.max(0, SubscriberReader.digits(first)), Math.max(0, SubscriberReader.digits(second)))
                || Totals.isLabel(label)) {
            throw new Rejected(Totals.REASON);
        }
        ids.readPair(first, second, sink);
    }
}
