package dev.tercet.closing;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes that compute a duty's epochs at one site.
 *
 * @param leaders by part. A part has two while its replicas {@linkplain Race race}.
 */
record Team(List<List<String>> leaders) {
    static final Team NOBODY = new Team(List.of());

    boolean isNobody() {
        return leaders.isEmpty();
    }

    int parts() {
        return leaders.size();
    }

    List<String> of(int part) {
        return isNobody() ? List.of() : leaders.get(part);
    }

    /** Whether every part keeps a leader, so that nobody has to start again. */
    boolean continues(Team before) {
        return !isNobody()
                && IntStream.range(0, parts()).noneMatch(part -> Collections.disjoint(of(part), before.of(part)));
    }
}
