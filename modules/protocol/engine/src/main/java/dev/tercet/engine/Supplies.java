package dev.tercet.engine;

import dev.tercet.api.Headroom;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches what each node has left of its disk or its memory, and says which will run out first. */
final class Supplies {
    private record Level(long millis, Map<String, Long> bytesByNode) {}

    private final EngineTuning tuning;
    private final List<Level> levels = new ArrayList<>();
    private Headroom.@Nullable Supply firstToEnd;

    Supplies(EngineTuning tuning) {
        this.tuning = tuning;
    }

    void observe(long nowMillis, Supplier<Map<String, Long>> bytesByNode) {
        if (levels.isEmpty() || nowMillis - levels.getLast().millis >= tuning.trendStepMillis) {
            levels.add(new Level(nowMillis, bytesByNode.get()));
            levels.removeIf(level -> level.millis < nowMillis - tuning.trendMillis);
            firstToEnd = levels.getLast().bytesByNode.keySet().stream()
                    .flatMap(node -> forecast(node).stream())
                    .min(Comparator.comparingLong(Headroom.Supply::secondsLeft))
                    .orElse(null);
        }
    }

    Headroom.@Nullable Supply firstToEnd() {
        return firstToEnd;
    }

    /**
     * Rewrites take room and give it back, so it compares the lowest levels of three spans. They must fall twice, since
     * logs that fill after a start, or a move, take room only once.
     */
    private Optional<Headroom.Supply> forecast(String node) {
        int third = levels.size() / 3;
        long spanMillis = levels.getLast().millis - levels.get(levels.size() - 1 - third).millis;
        if (3 * spanMillis < tuning.leastTrendMillis) {
            return Optional.empty();
        }
        long[] lowest = new long[3];
        for (int span = 0; span < 3; span++) {
            int end = levels.size() - span * third;
            OptionalLong level = levels.subList(end - third, end).stream()
                    .map(each -> each.bytesByNode.get(node))
                    .filter(Objects::nonNull)
                    .mapToLong(bytes -> bytes)
                    .min();
            lowest[span] = level.orElse(0);
        }
        long fall = Math.min(lowest[1] - lowest[0], lowest[2] - lowest[1]);
        return fall <= 0
                ? Optional.empty()
                : Optional.of(new Headroom.Supply(node, (long) (Math.max(0.0, lowest[0]) / fall * spanMillis) / 1_000));
    }
}
