package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Spellings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Erasures that are carried out together, so that each alert and note is gone through once however many there are. */
final class Erasures {
    private final List<Erasure> all;
    private final Map<Long, Long> stamps = new HashMap<>();
    private final Spellings spellings;

    Erasures(List<Erasure> all) {
        this.all = all;
        all.forEach(erasure -> stamps.merge(erasure.number(), erasure.stamp(), Math::max));
        this.spellings = new Spellings(stamps.keySet());
    }

    List<Erasure> all() {
        return all;
    }

    boolean include(long number) {
        return stamps.containsKey(number);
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

    List<Alerts.Note> redact(List<Alerts.Note> notes) {
        return notes.stream()
                .map(note -> new Alerts.Note(note.author(), note.stamp(), redact(note.text())))
                .toList();
    }
}
