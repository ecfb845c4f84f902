package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Credits;
import java.util.Map;
import java.util.TreeMap;

/** Totals in a form that can be compared. Subscribers whose count is zero are left out. */
record Counts(Map<String, Long> byName) {
    Counts() {
        this(new TreeMap<>());
    }

    void add(String name, long amount) {
        if (byName.merge(name, amount, Long::sum) == 0) {
            byName.remove(name);
        }
    }

    Counts add(Credits credits, int sign) {
        add("triangles", credits.triangles());
        add("edges", credits.edges());
        credits.forEach((subscriber, triangles, contacts) -> {
            assertThat(Math.min(sign * triangles, sign * contacts)).isNotNegative();
            add("triangles of " + subscriber, triangles);
            add("contacts of " + subscriber, contacts);
        });
        return this;
    }
}
