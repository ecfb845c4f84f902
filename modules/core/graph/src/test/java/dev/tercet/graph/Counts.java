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

    Counts add(Credits credits) {
        add("triangles", credits.triangles());
        add("edges", credits.edges());
        assertThat(Arrays.copyOf(credits.subscribers(), credits.size())).doesNotHaveDuplicates();
        for (int row = 0; row < credits.size(); row++) {
            add("triangles of " + credits.subscribers()[row], credits.closed()[row]);
            add("contacts of " + credits.subscribers()[row], credits.contacts()[row]);
        }
        return this;
    }
}
