package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The whole of an alert.
 *
 * @param links in the order in which they were added
 * @param edits the fingerprints of its latest edits, by which a retry is known
 * @param changes oldest first. One that was restored, or raised before format 9, was raised at the position of its id
 * @param earlierSizes the numbers of links that it has had before. After an erasure it can have one again
 */
record StoredAlert(
        Summary summary,
        List<Link> links,
        List<Alerts.Note> notes,
        List<Alerts.Note> history,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> edits,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Verdict> verdicts,

        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Change> changes,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> earlierSizes) {
    /** The author of what no analyst did. */
    private static final String CLUSTER = "Tercet";

    static final int MAX_NOTES = 100;

    /** Each edit copies the alert's whole page to every site. This keeps the text of a page under 1 MB. */
    static final int MAX_NOTES_BYTES = 20_000;

    private static final int MAX_HISTORY_LINES = 100;
    private static final int MAX_HISTORY_BYTES = 4_000;

    StoredAlert {
        changes = changes.isEmpty() ? List.of(new Change(summary.id(), Alerts.Happening.RAISED)) : changes;
    }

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
                        null,
                        null),
                ring.links().stream().sorted(Link.OLDEST_FIRST).toList(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    static StoredAlert of(Alerts.Details details) {
        Alerts.Alert alert = details.alert();
        // The links of verdicts come first, but with the alert's own dates.
        Map<Link.Ends, Link> byEnds = new LinkedHashMap<>();
        Stream.concat(
                        details.verdicts().stream().flatMap(verdict -> verdict.edges().stream()),
                        details.edges().stream())
                .map(Link::of)
                .forEach(link -> byEnds.put(link.ends(), link));
        List<Link> links = List.copyOf(byEnds.values());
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
                        alert.owner(),
                        alert.partOf() == null ? null : Long.valueOf(alert.partOf())),
                links,
                details.notes(),
                details.history(),
                List.of(),
                details.verdicts().stream()
                        .map(verdict -> Verdict.of(verdict, links))
                        .toList(),
                List.of(),
                List.of());
    }

    /** The line of history that records a change to this state. */
    static String markedAs(Alerts.State state) {
        return "Marked as " + state.id();
    }

    private static int bytesOf(List<Alerts.Note> notes) {
        return notes.stream()
                .mapToInt(note -> note.text().getBytes(StandardCharsets.UTF_8).length)
                .sum();
    }

    boolean hasRoomFor(List<Alerts.Note> more) {
        return notes.size() + more.size() <= MAX_NOTES && bytesOf(notes) + bytesOf(more) <= MAX_NOTES_BYTES;
    }

    StoredAlert withNotes(List<Alerts.Note> more) {
        List<Alerts.Note> all = Stream.concat(notes.stream(), more.stream()).toList();
        return new StoredAlert(summary, links, all, history, edits, verdicts, changes, earlierSizes);
    }

    /** Some of its notes, as the alert that has taken this one in shows them. */
    List<Alerts.Note> passedOn(List<Alerts.Note> some) {
        String source = "On alert #" + summary.id() + ", a part of this ring: ";
        return some.stream()
                .map(note -> new Alerts.Note(note.author(), note.stamp(), source + note.text()))
                .toList();
    }

    /** Its history with these lines added, and without the oldest ones if it is then too long. */
    List<Alerts.Note> historyWith(List<Alerts.Note> lines) {
        List<Alerts.Note> all = new ArrayList<>(history);
        all.addAll(lines);
        while (all.size() > MAX_HISTORY_LINES || bytesOf(all) > MAX_HISTORY_BYTES) {
            all.removeFirst();
        }
        return all;
    }

    /** When it last grew, or was closed if that was later. A note does not count. */
    long lastActive() {
        long grew = links.stream().mapToLong(Link::stamp).reduce(summary.formed(), Math::max);
        return summary.isClosed() ? Math.max(grew, closing().stamp()) : grew;
    }

    /**
     * Adds what a later scan saw of the same ring. The evidence under a verdict never changes: a closed alert takes
     * nothing in unless its ring has gained members, and then it is new again and keeps the verdict as it was given.
     */
    StoredAlert grownBy(Ring ring) {
        Set<Long> members = new TreeSet<>(summary.members());
        ring.members().stream()
                .takeWhile(_ -> members.size() < Ring.MAX_MEMBERS)
                .forEach(members::add);
        Map<Link.Ends, Link> all = new LinkedHashMap<>();
        Stream.of(links, ring.links(), ring.ties())
                .flatMap(List::stream)
                .filter(link -> members.containsAll(Set.of(link.low(), link.high())))
                .forEach(link -> all.putIfAbsent(link.ends(), link));
        boolean isNews = summary.isClosed() ? members.size() > summary.members().size() : all.size() > links.size();
        if (!isNews) {
            return this;
        }
        StoredAlert open = summary.isClosed() ? reopened(Math.max(summary.updated(), ring.formed())) : this;
        return new StoredAlert(
                new Summary(
                        summary.id(),
                        List.copyOf(members),
                        summary.formed(),
                        Math.max(summary.updated(), ring.formed()),
                        Math.max(summary.score(), ring.score()),
                        Math.max(summary.closed(), ring.closed()),
                        ring.closed() >= summary.closed() ? ring.reason() : summary.reason(),
                        open.summary.state(),
                        open.summary.owner(),
                        summary.partOf(),
                        summary.opening()),
                List.copyOf(all.values()),
                notes,
                open.history,
                edits,
                open.verdicts,
                changes,
                earlierSizesAt(all.size()));
    }

    /** Puts links with earlier dates in the place of its own, unless a verdict rests on those. */
    StoredAlert redated(Map<Link, Link> earlier, long stamp) {
        List<Link> all =
                links.stream().map(link -> earlier.getOrDefault(link, link)).toList();
        if (summary.isClosed() || all.equals(links)) {
            return this;
        }
        return new StoredAlert(
                summary.hasNoScore() ? summary : summary.retold(Retelling.of(summary, all), stamp),
                all,
                notes,
                history,
                edits,
                verdicts.stream().map(verdict -> verdict.keeping(links, all)).toList(),
                changes,
                earlierSizes);
    }

    /** Adds the members, evidence and notes of another alert about the same ring. */
    StoredAlert takingIn(StoredAlert part, long stamp) {
        Summary other = part.summary;
        StoredAlert grown = grownBy(new Ring(
                other.members(), part.links, List.of(), other.formed(), other.score(), other.closed(), other.reason()));
        return grown.withNotes(part.passedOn(part.notes))
                .with(grown.summary, stamp, "Took in alert #" + other.id() + ", which is a part of this ring");
    }

    StoredAlert asPartOf(StoredAlert whole, long stamp) {
        long id = whole.summary.id();
        return with(summary.asPartOf(id), stamp, "This is a part of a larger ring, which is alert #" + id);
    }

    private StoredAlert with(Summary changed, long stamp, String line) {
        return new StoredAlert(
                changed,
                links,
                notes,
                historyWith(List.of(new Alerts.Note(CLUSTER, stamp, line))),
                edits,
                verdicts,
                changes,
                earlierSizes);
    }

    private StoredAlert reopened(long stamp) {
        Alerts.Note closing = closing();
        Verdict verdict = new Verdict(
                summary.state(), closing.author(), closing.stamp(), summary.members(), links.size(), List.of());
        String line = "Reopened, because the ring has gained members. The verdict of "
                + summary.state().id() + " rested on " + summary.members().size() + " members and " + links.size()
                + " links";
        return new StoredAlert(
                summary.edited(Alerts.State.NEW, null, stamp),
                links,
                notes,
                historyWith(List.of(new Alerts.Note(CLUSTER, stamp, line))),
                edits,
                Stream.concat(verdicts.stream(), Stream.of(verdict)).toList(),
                changes,
                earlierSizes);
    }

    /** Who gave the present verdict, and when. Many changes of owner can have pushed that out of the history. */
    private Alerts.Note closing() {
        return history.reversed().stream()
                .filter(line -> line.text().equals(markedAs(summary.state())))
                .findFirst()
                .orElseGet(() -> new Alerts.Note("unknown", summary.formed(), ""));
    }

    StoredAlert with(List<Change> others) {
        return new StoredAlert(summary, links, notes, history, edits, verdicts, others, earlierSizes);
    }

    /** Whether no analyst has worked on it. */
    boolean isUntouched() {
        return !summary.isTakenUp()
                && notes.isEmpty()
                && verdicts.isEmpty()
                && history.stream().allMatch(line -> line.author().equals(CLUSTER));
    }

    Stream<String> texts() {
        return AlertArchive.textsOf(summary.owner(), notes, history);
    }

    StoredAlert without(Erasures erased) {
        List<Link> kept = erased.keep(links);
        String owner = summary.owner();
        return new StoredAlert(
                summary.with(erased.keep(summary.members(), kept), owner == null ? null : erased.redact(owner)),
                kept,
                erased.redact(notes),
                erased.redact(history),
                edits,
                verdicts.stream().map(verdict -> verdict.without(erased, links)).toList(),
                changes,
                earlierSizesAt(kept.size()));
    }

    private List<Integer> earlierSizesAt(int size) {
        return size == links.size()
                ? earlierSizes
                : Stream.concat(earlierSizes.stream(), Stream.of(links.size()))
                        .distinct()
                        .toList();
    }
}
