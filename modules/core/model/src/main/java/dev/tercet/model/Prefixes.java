package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Says which region has the numbers that begin with each prefix. If several match a number, the longest decides.
 *
 * @param regions by prefix
 */
public record Prefixes(@JsonValue Map<String, Integer> regions) {
    public static final String PATTERN = "[1-9][0-9]{0,14}";

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Prefixes {
        regions = Collections.unmodifiableMap(new TreeMap<>(regions));
    }

    /** Those with which the cluster was founded. */
    public static Prefixes of(Topology topology) {
        Map<String, Integer> regions = new TreeMap<>();
        for (int region = 0; region < topology.regions(); region++) {
            for (String prefix : topology.sites().get(region).prefixes()) {
                regions.put(prefix, region);
            }
        }
        return new Prefixes(regions);
    }

    /** The region of the longest prefix that the digits begin with. */
    public Optional<Integer> regionOf(String digits) {
        return regions.keySet().stream()
                .filter(digits::startsWith)
                .max(Comparator.comparingInt(String::length))
                .map(regions::get);
    }

    public List<String> in(int region) {
        return regions.entrySet().stream()
                .filter(entry -> entry.getValue() == region)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Longer prefixes that begin with this one keep their regions. */
    public Prefixes with(String prefix, int region) {
        Map<String, Integer> others = new TreeMap<>(regions);
        others.remove(prefix);
        if (!new Prefixes(others).regionOf(prefix).equals(Optional.of(region))) {
            others.put(prefix, region);
        }
        return new Prefixes(others);
    }
}
