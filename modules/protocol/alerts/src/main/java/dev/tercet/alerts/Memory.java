package dev.tercet.alerts;

import dev.tercet.platform.tuning.AlertTuning;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** What the detector keeps from one scan to the next. After a failover the edges are recalled, but not the sightings. */
final class Memory {
    /** A look-alike has at least this share of a group's surprise. */
    private static final double ALIKE_SHARE = 0.75;

    private record Sighting(int size, double digits, long stamp) {}

    private final AlertTuning tuning;
    private final SequencedMap<Link.Ends, Long> stamps = new LinkedHashMap<>();
    /** By each group's lowest member, so that one that is seen again counts once. */
    private final Map<Long, Sighting> sightings = new HashMap<>();

    Memory(AlertTuning tuning) {
        this.tuning = tuning;
    }

    /** Keeps the stamps of edges that may be an early stage of a ring, for when the graph no longer knows them. */
    void remember(List<Link> links) {
        links.forEach(link -> stamps.putLast(link.ends(), link.stamp()));
        while (stamps.size() > tuning.rememberedEdges) {
            stamps.pollFirstEntry();
        }
    }

    long stampOf(long one, long other) {
        return stamps.getOrDefault(Link.Ends.of(one, other), Link.OLD);
    }

    void sight(Group group, long stamp) {
        sightings.put(
                group.members().getFirst(),
                new Sighting(group.members().size(), group.surprise().digits(), stamp));
    }

    /** How many other groups of this one's size, and about as sudden or more, were seen lately. */
    long lookAlikes(Group group) {
        return sightings.entrySet().stream()
                .filter(seen -> seen.getValue().size == group.members().size()
                        && seen.getValue().digits
                                >= ALIKE_SHARE * group.surprise().digits()
                        && !group.members().contains(seen.getKey()))
                .count();
    }

    void age(long now) {
        stamps.values().removeIf(stamp -> stamp < now - tuning.memoryMillis);
        sightings.values().removeIf(seen -> seen.stamp < now - tuning.lookAlikeMillis);
    }

    void forget(Erasure erasure) {
        stamps.entrySet()
                .removeIf(edge -> erasure.covers(
                        new Link(edge.getKey().low(), edge.getKey().high(), edge.getValue())));
        sightings.remove(erasure.number());
    }
}
