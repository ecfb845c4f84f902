package dev.tercet.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Which promises a history breaks, and figures about it. */
public final class Verdict {
    private static final int EXAMPLES = 4;

    private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
    private final Map<String, Long> figures = new LinkedHashMap<>();

    void check(Promise promise, boolean holds, Supplier<String> otherwise) {
        checks.merge(promise, 1, Integer::sum);
        if (!holds) {
            violations.computeIfAbsent(promise, _ -> new ArrayList<>()).add(otherwise.get());
        }
    }

    void add(String figure, long amount) {
        figures.merge(figure, amount, Long::sum);
    }

    void raise(String figure, long atLeast) {
        figures.merge(figure, atLeast, Math::max);
    }

    /** These neither held nor broke. */
    public Set<Promise> untried() {
        Set<Promise> untried = EnumSet.allOf(Promise.class);
        untried.removeAll(checks.keySet());
        return untried;
    }

    public Set<Promise> broken() {
        return violations.keySet();
    }

    /** How often the history put the promise to the test. */
    public int checksOf(Promise promise) {
        return checks.getOrDefault(promise, 0);
    }

    /** Returns 0 for something that never happened. */
    public long figure(String name) {
        return figures.getOrDefault(name, 0L);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        figures.forEach((name, value) -> text.append(String.format(Locale.ROOT, "%,14d  %s%n", value, name)));
        for (Promise promise : Promise.values()) {
            List<String> found = violations.getOrDefault(promise, List.of());
            String state = checksOf(promise) == 0 ? "untried" : found.isEmpty() ? "held" : "BROKEN";
            text.append("%-8s%s (%d of %d checks failed)%n".formatted(state, promise, found.size(), checksOf(promise)));
            found.stream().limit(EXAMPLES).forEach(example -> text.append("          " + example + "\n"));
        }
        return text.toString();
    }
}
