package dev.tercet.planner;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Evens out which of a site's nodes lead, by swapping the order of pairs of replicas. That copies nothing. */
final class Leaders {
    private final Collection<List<String>> parts;
    private final Map<String, Integer> led = new HashMap<>();

    private Leaders(Collection<List<String>> parts) {
        this.parts = parts;
        parts.stream()
                .filter(replicas -> !replicas.isEmpty())
                .forEach(replicas -> led.merge(replicas.getFirst(), 1, Integer::sum));
    }

    /** @param parts each part's replicas at the site, the leader first. They are reordered in place. */
    static void spread(List<String> nodes, Collection<List<String>> parts) {
        Leaders leaders = new Leaders(parts);
        boolean improved = true;
        while (improved) {
            improved = nodes.stream().anyMatch(node -> leaders.handOn(node, leaders.count(node) - 2, new HashSet<>()));
        }
    }

    /** Passes one lead along a chain of followers, to a node that leads at most so many. Returns whether there was one. */
    private boolean handOn(String node, int most, Set<String> visited) {
        if (!visited.add(node)) {
            return false;
        }
        List<List<String>> pairs = parts.stream()
                .filter(replicas -> replicas.size() == 2 && replicas.getFirst().equals(node))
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
