package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import java.util.List;

/**
 * A verdict that its ring has outgrown.
 *
 * @param links how many of the alert's links it rested on. They are the first ones, since later ones are appended.
 */
record Verdict(Alerts.State state, String author, long stamp, List<Long> members, int links) {
    static Verdict of(Alerts.Verdict shown) {
        return new Verdict(
                shown.state(),
                shown.author(),
                shown.stamp(),
                shown.members(),
                shown.edges().size());
    }

    Alerts.Verdict shown(List<Link> all, Dates dates) {
        return new Alerts.Verdict(state, author, stamp, members, Link.shown(all.subList(0, links), dates));
    }

    Verdict without(Erasures erased, List<Link> all) {
        List<Link> kept = erased.keep(all.subList(0, links));
        return new Verdict(state, author, stamp, erased.keep(members, kept), kept.size());
    }
}
