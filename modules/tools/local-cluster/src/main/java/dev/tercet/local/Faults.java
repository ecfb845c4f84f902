package dev.tercet.local;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How the network differs from its topology.
 *
 * @param capsMbitS by {@link #direction}; 0 is a cut
 * @param parted the {@link #direction}s between nodes in which nothing passes
 */
record Faults(Map<String, Double> capsMbitS, Set<String> parted) {
    static final Faults NONE = new Faults(Map.of(), Set.of());

    static String direction(String from, String to) {
        return from + ">" + to;
    }

    Faults cut(String from, String to) {
        Map<String, Double> caps = new TreeMap<>(capsMbitS);
        caps.put(direction(from, to), 0.0);
        return new Faults(caps, parted);
    }

    /** A direction that is cut stays cut. */
    Faults slow(String from, String to, double mbitS) {
        Map<String, Double> caps = new TreeMap<>(capsMbitS);
        caps.merge(direction(from, to), mbitS, (old, cap) -> old == 0 ? old : cap);
        return new Faults(caps, parted);
    }

    Faults part(String node, List<String> peers) {
        Set<String> pairs = new TreeSet<>(parted);
        for (String peer : peers) {
            pairs.add(direction(node, peer));
            pairs.add(direction(peer, node));
        }
        return new Faults(capsMbitS, pairs);
    }
}
