package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Credits;
import java.util.Arrays;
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
        assertThat(Arrays.copyOf(credits.subscribers(), credits.size())).doesNotHaveDuplicates();
        credits.forEach(sign, (subscriber, triangles, contacts) -> {
            add("triangles of " + subscriber, sign * triangles);
            add("contacts of " + subscriber, sign * contacts);
        });
        return this;
    }
}
