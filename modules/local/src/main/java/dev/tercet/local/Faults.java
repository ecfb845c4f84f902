package dev.tercet.local;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How the network differs from its topology.
 *
 * @param capsMbitS by {@link #direction}; 0 is a cut
 * @param isolated nodes that reach no other
 */
record Faults(Map<String, Double> capsMbitS, Set<String> isolated) {
    static final Faults NONE = new Faults(Map.of(), Set.of());

    static String direction(String from, String to) {
        return from + ">" + to;
    }

    Faults cut(String from, String to) {
        Map<String, Double> caps = new TreeMap<>(capsMbitS);
        caps.put(direction(from, to), 0.0);
        return new Faults(caps, isolated);
    }

    /** A direction that is cut stays cut. */
    Faults slow(String from, String to, double mbitS) {
        Map<String, Double> caps = new TreeMap<>(capsMbitS);
        caps.merge(direction(from, to), mbitS, (old, cap) -> old == 0 ? old : cap);
        return new Faults(caps, isolated);
    }

    Faults isolate(String node) {
        Set<String> nodes = new TreeSet<>(isolated);
        nodes.add(node);
        return new Faults(capsMbitS, nodes);
    }
}
