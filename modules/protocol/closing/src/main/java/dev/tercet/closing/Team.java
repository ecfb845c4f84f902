package dev.tercet.closing;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes that compute a duty's epochs at one site.
 *
 * @param leaders by part. A part has two while its replicas {@linkplain Race race}.
 * @param spares by part: the warm twins, which do not compute but could join at once
 */
record Team(List<List<String>> leaders, List<List<String>> spares) {
    static final Team NOBODY = new Team(List.of());

    Team(List<List<String>> leaders) {
        this(leaders, Collections.nCopies(leaders.size(), List.of()));
    }

    boolean isNobody() {
        return leaders.isEmpty();
    }

    int parts() {
        return leaders.size();
    }

    List<String> of(int part) {
        return isNobody() ? List.of() : leaders.get(part);
    }

    /** Whether every part keeps a leader or gets its spare, so that nobody has to start again. */
    boolean continues(Team before) {
        return !isNobody()
                && !before.isNobody()
                && IntStream.range(0, parts())
                        .noneMatch(part -> Collections.disjoint(of(part), before.of(part))
                                && Collections.disjoint(of(part), before.spares.get(part)));
    }
}
