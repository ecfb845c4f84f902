package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The whole of an alert.
 *
 * @param edits the fingerprints of its latest edits, by which a retry is known
 */
record StoredAlert(
        Summary summary,
        List<Link> links,
        List<Alerts.Note> notes,
        List<Alerts.Note> history,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> edits) {
    static StoredAlert raise(long id, Ring ring) {
        return new StoredAlert(
                new Summary(
                        id,
                        ring.members(),
                        ring.formed(),
                        ring.formed(),
                        ring.score(),
                        ring.closed(),
                        ring.reason(),
                        Alerts.State.NEW,
                        null),
                ring.links().stream().sorted(Link.OLDEST_FIRST).toList(),
                List.of(),
                List.of(),
                List.of());
    }

    static StoredAlert of(Alerts.Details details) {
        Alerts.Alert alert = details.alert();
        return new StoredAlert(
                new Summary(
                        Long.parseLong(alert.id()),
                        alert.members(),
                        alert.formed(),
                        alert.updated(),
                        alert.score(),
                        alert.closed(),
                        alert.reason(),
                        alert.state(),
                        alert.owner()),
                details.edges().stream()
                        .map(edge -> new Link(
                                edge.members().getFirst(), edge.members().getLast(), edge.stamp()))
                        .toList(),
                details.notes(),
                details.history(),
                List.of());
    }

    /** Adds what a later scan saw of the same ring. The alert is unchanged if that was nothing new. */
    StoredAlert grownBy(Ring ring) {
        Set<Long> members = new TreeSet<>(summary.members());
        ring.members().stream()
                .takeWhile(_ -> members.size() < Ring.MAX_MEMBERS)
                .forEach(members::add);
        Map<Link.Ends, Link> all = new LinkedHashMap<>();
        Stream.concat(links.stream(), ring.links().stream())
                .filter(link -> members.containsAll(Set.of(link.low(), link.high())))
                .forEach(link -> all.putIfAbsent(link.ends(), link));
        if (all.size() == links.size()) {
            return this;
        }
        return new StoredAlert(
                new Summary(
                        summary.id(),
                        List.copyOf(members),
                        summary.formed(),
                        Math.max(summary.updated(), ring.formed()),
                        Math.max(summary.score(), ring.score()),
                        Math.max(summary.closed(), ring.closed()),
                        ring.closed() >= summary.closed() ? ring.reason() : summary.reason(),
                        summary.state(),
                        summary.owner()),
                all.values().stream().sorted(Link.OLDEST_FIRST).toList(),
                notes,
                history,
                edits);
    }

    /** Whether no analyst has worked on it. */
    boolean isUntouched() {
        return summary.state() == Alerts.State.NEW && summary.owner() == null && notes.isEmpty() && history.isEmpty();
    }

    Stream<String> texts() {
        return AlertArchive.textsOf(summary.owner(), notes, history);
    }

    /** A number stays a member only if it has edges from after its erasure. */
    StoredAlert without(Erasures erased) {
        List<Link> kept = links.stream().filter(link -> !erased.cover(link)).toList();
        List<Long> members = summary.members().stream()
                .filter(member -> !erased.include(member) || kept.stream().anyMatch(link -> link.touches(member)))
                .toList();
        String owner = summary.owner();
        return new StoredAlert(
                summary.with(members, owner == null ? null : erased.redact(owner)),
                kept,
                erased.redact(notes),
                erased.redact(history),
                edits);
    }
}
