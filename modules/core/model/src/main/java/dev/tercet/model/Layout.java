package dev.tercet.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Which sites and nodes do what.
 *
 * @param plan its owners are a goal. Those of an epoch are in its rules, as an {@link Assignment}.
 * @param hosts by duty, then by part: the nodes that hold a replica. Normally two are at the duty's home site and two
 *     at its shadow site, and there are more while one is moving. At each site, the first that is ready leads.
 */
public record Layout(Plan plan, List<List<List<String>>> hosts) {
    public int duties() {
        return hosts.size();
    }

    /** How many parts each duty has. */
    public int parts() {
        return hosts.isEmpty() ? 0 : hosts.getFirst().size();
    }

    public List<String> replicas(Part part) {
        return hosts.get(part.duty()).get(part.index());
    }

    /** The same plan, with the replicas that the function gives each part. */
    public Layout withReplicas(Function<Part, List<String>> replicas) {
        return new Layout(
                plan,
                IntStream.range(0, duties())
                        .mapToObj(duty -> partsOf(duty).stream().map(replicas).toList())
                        .toList());
    }

    public Layout with(Plan other) {
        return new Layout(other, hosts);
    }

    public List<Part> partsOf(int duty) {
        return IntStream.range(0, hosts.get(duty).size())
                .mapToObj(index -> new Part(duty, index))
                .toList();
    }

    public List<Part> allParts() {
        List<Part> all = new ArrayList<>();
        for (int duty = 0; duty < duties(); duty++) {
            all.addAll(partsOf(duty));
        }
        return all;
    }

    /** The part whose tally keeps this subscriber. */
    public Part tallyOf(long subscriber, Homes homes, long seed) {
        return Part.tallyOf(subscriber, homes, seed, parts());
    }
}
