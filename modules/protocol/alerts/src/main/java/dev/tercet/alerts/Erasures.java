package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Spellings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Erasures that are carried out together, so that each alert and note is gone through once however many there are. */
final class Erasures {
    private final List<Erasure> all;
    private final Map<Long, Long> stamps = new HashMap<>();
    private final Spellings spellings;

    /** What was written more than this long after a number's erasure may go on naming it. */
    private final long reachMillis;

    /** The spellings of the numbers that were erased at or after each stamp, as far as they have been needed. */
    private final Map<Long, Spellings> spellingsFrom = new HashMap<>();

    private final NavigableSet<Long> distinctStamps;

    Erasures(List<Erasure> all, long reachMillis) {
        this.reachMillis = reachMillis;
        this.all = all;
        all.forEach(erasure -> stamps.merge(erasure.number(), erasure.stamp(), Math::max));
        this.spellings = new Spellings(stamps.keySet());
        this.distinctStamps = new TreeSet<>(stamps.values());
        spellingsFrom.put(distinctStamps.first(), spellings);
    }

    List<Erasure> all() {
        return all;
    }

    boolean include(long number) {
        return stamps.containsKey(number);
    }

    boolean cover(Alerts.Listed entry) {
        Long stamp = stamps.get(entry.subscriber());
        return stamp != null && entry.stamp() - reachMillis <= stamp;
    }

    List<Link> keep(List<Link> links) {
        return links.stream().filter(link -> !cover(link)).toList();
    }

    /** A number stays a member only if it has edges from after its erasure. */
    List<Long> keep(List<Long> members, List<Link> kept) {
        return members.stream()
                .filter(member -> !include(member) || kept.stream().anyMatch(link -> link.touches(member)))
                .toList();
    }

    private boolean cover(Link link) {
        return link.stamp() <= Math.max(stamps.getOrDefault(link.low(), -1L), stamps.getOrDefault(link.high(), -1L));
    }

    boolean touch(Page.Outline page) {
        String skeleton = page.skeleton();
        return skeleton == null
                || spellings.mayOccurIn(skeleton)
                || page.members().anyMatch(this::include);
    }

    String redact(String text) {
        return spellings.redact(text);
    }

    String redact(String text, long written) {
        Long first = distinctStamps.ceiling(written - reachMillis);
        return first == null
                ? text
                : spellingsFrom
                        .computeIfAbsent(first, this::spellingsOfThoseFrom)
                        .redact(text);
    }

    private Spellings spellingsOfThoseFrom(long stamp) {
        return new Spellings(stamps.entrySet().stream()
                .filter(erasure -> erasure.getValue() >= stamp)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
    }

    List<Alerts.Note> redact(List<Alerts.Note> notes) {
        return notes.stream()
                .map(note -> new Alerts.Note(note.author(), note.stamp(), redact(note.text(), note.stamp())))
                .toList();
    }
}
