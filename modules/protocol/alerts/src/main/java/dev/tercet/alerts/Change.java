package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.tercet.api.Alerts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Something that happened to an alert, at its place among all that has happened in the store. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"position", "what"})
record Change(long position, Alerts.Happening what) {
    static Optional<Alerts.Happening> between(Summary before, Summary after) {
        if (after.isClosed() && after.state() != before.state()) {
            return Optional.of(after.state() == Alerts.State.FRAUD ? Alerts.Happening.FRAUD : Alerts.Happening.BENIGN);
        } else if (before.isClosed() && !after.isClosed()) {
            return Optional.of(Alerts.Happening.REOPENED);
        } else if (before.partOf() == null && after.partOf() != null) {
            return Optional.of(Alerts.Happening.MERGED);
        }
        return Optional.of(Alerts.Happening.GREW)
                .filter(_ -> after.members().size() > before.members().size());
    }

    /** An alert's changes, with this one as the last. */
    List<Change> after(List<Change> earlier) {
        List<Change> all = new ArrayList<>(earlier);
        if (what == Alerts.Happening.GREW && all.getLast().what == what) {
            all.removeLast();
        }
        all.add(this);
        return all;
    }
}
