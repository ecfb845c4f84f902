package dev.tercet.planner;

import dev.tercet.model.Part;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Evens out which of a site's nodes lead, by swapping the order of pairs of replicas. That copies nothing. */
final class Leaders {
    private final Map<Part, List<String>> parts;
    private final BiPredicate<Part, List<String>> maySwap;
    private final Map<String, Integer> led = new HashMap<>();

    private Leaders(Map<Part, List<String>> parts, BiPredicate<Part, List<String>> maySwap) {
        this.parts = parts;
        this.maySwap = maySwap;
        parts.values().stream()
                .filter(replicas -> !replicas.isEmpty())
                .forEach(replicas -> led.merge(replicas.getFirst(), 1, Integer::sum));
    }

    /**
     * Each duty is evened out first, since its parts work in step and it may be the only busy one. Then the site is, as
     * far as that leaves each duty as even.
     *
     * @param parts each part's replicas at the site, the leader first. They are reordered in place.
     */
    static void spread(List<String> nodes, Map<Part, List<String>> parts) {
        Map<Integer, Map<Part, List<String>>> byDuty = new LinkedHashMap<>();
        parts.forEach((part, replicas) ->
                byDuty.computeIfAbsent(part.duty(), _ -> new LinkedHashMap<>()).put(part, replicas));
        byDuty.values().forEach(ofDuty -> new Leaders(ofDuty, (_, _) -> true).even(nodes));
        new Leaders(parts, (part, pair) -> {
                    Leaders ofDuty = new Leaders(byDuty.getOrDefault(part.duty(), Map.of()), (_, _) -> true);
                    return ofDuty.count(pair.getFirst()) > ofDuty.count(pair.getLast());
                })
                .even(nodes);
    }

    private void even(List<String> nodes) {
        boolean improved = true;
        while (improved) {
            improved = nodes.stream().anyMatch(node -> handOn(node, count(node) - 2, new HashSet<>()));
        }
    }

    /** Passes one lead along a chain of followers, to a node that leads at most so many. Returns whether there was one. */
    private boolean handOn(String node, int most, Set<String> visited) {
        if (!visited.add(node)) {
            return false;
        }
        List<List<String>> pairs = parts.entrySet().stream()
                .filter(part -> part.getValue().size() == 2
                        && part.getValue().getFirst().equals(node))
                .filter(part -> maySwap.test(part.getKey(), part.getValue()))
                .map(Map.Entry::getValue)
                .toList();
        // A direct handover is tried before any chain, since each change of leader costs a moment.
        for (boolean direct : new boolean[] {true, false}) {
            for (List<String> pair : pairs) {
                String follower = pair.getLast();
                if (direct ? count(follower) <= most : handOn(follower, most, visited)) {
                    Collections.reverse(pair);
                    led.merge(node, -1, Integer::sum);
                    led.merge(follower, 1, Integer::sum);
                    return true;
                }
            }
        }
        return false;
    }

    private int count(String node) {
        return led.getOrDefault(node, 0);
    }
}
