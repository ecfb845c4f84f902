package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A verdict that its ring has outgrown.
 *
 * @param links how many of the alert's links it rested on. They are the first ones, since later ones are appended.
 * @param asJudged those of them that have got earlier dates since, with the dates that its author saw
 */
record Verdict(
        Alerts.State state,
        String author,
        long stamp,
        List<Long> members,
        int links,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Link> asJudged) {
    /** @param all the alert's links */
    static Verdict of(Alerts.Verdict shown, List<Link> all) {
        return new Verdict(shown.state(), shown.author(), shown.stamp(), shown.members(), 0, List.of())
                .restingOn(shown.edges().stream().map(Link::of).toList(), all);
    }

    Alerts.Verdict shown(List<Link> all, Dates dates) {
        return new Alerts.Verdict(state, author, stamp, members, Link.shown(evidence(all), dates));
    }

    /** For when the alert's links get other dates. */
    Verdict keeping(List<Link> before, List<Link> after) {
        return restingOn(evidence(before), after);
    }

    Verdict without(Erasures erased, List<Link> all) {
        List<Link> kept = erased.keep(all.subList(0, links));
        return new Verdict(state, author, stamp, erased.keep(members, kept), kept.size(), erased.keep(asJudged));
    }

    private Verdict restingOn(List<Link> evidence, List<Link> all) {
        Set<Link> unchanged = new HashSet<>(all);
        List<Link> others =
                evidence.stream().filter(link -> !unchanged.contains(link)).toList();
        return new Verdict(state, author, stamp, members, evidence.size(), others);
    }

    private List<Link> evidence(List<Link> all) {
        Map<Link.Ends, Link> older = new HashMap<>();
        asJudged.forEach(link -> older.put(link.ends(), link));
        return all.subList(0, links).stream()
                .map(link -> older.getOrDefault(link.ends(), link))
                .toList();
    }
}
