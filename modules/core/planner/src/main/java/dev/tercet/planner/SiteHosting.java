package dev.tercet.planner;

import dev.tercet.model.Layout;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spreads one site's replicas over its nodes. Those that can stay do, the missing ones go to the emptiest nodes, and
 * then replicas move from full nodes to empty ones for as long as that is worth a copy.
 */
final class SiteHosting {
    /** Nodes count as even if they differ by the largest part and a little more, so that noise moves nothing. */
    private static final double EVEN_PARTS = 1.1;

    private record Shift(Part part, String from, String to) {}

    private record Share(String node, int duty) {}

    private final List<String> nodes;
    private final List<String> absent;
    private final Layout present;
    private final Sizes sizes;
    private final Map<Part, List<String>> hosts = new LinkedHashMap<>();
    private final Map<String, Long> loadBytes = new HashMap<>();
    private final Map<Share, Integer> replicasOfDuty = new HashMap<>();

    SiteHosting(List<String> all, Set<String> givenUp, Layout present, Sizes sizes) {
        this.nodes = all.stream().filter(node -> !givenUp.contains(node)).toList();
        this.absent = all.stream().filter(givenUp::contains).toList();
        this.present = present;
        this.sizes = sizes;
    }

    /** Takes the number of replicas that each part should have here, and returns their nodes, the leader first. */
    Map<Part, List<String>> place(Map<Part, Integer> wanted) {
        wanted.forEach((part, count) -> {
            hosts.put(part, new ArrayList<>());
            present.replicas(part).stream().filter(nodes::contains).limit(count).forEach(node -> add(part, node));
        });
        wanted.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> -sizes.of(entry.getKey())))
                .forEach(entry -> fill(entry.getKey(), Math.min(entry.getValue(), nodes.size())));
        even();
        Leaders.spread(nodes, hosts);
        wanted.forEach((part, count) -> present.replicas(part).stream()
                .filter(absent::contains)
                .limit(count - hostsOf(part).size())
                .forEach(hostsOf(part)::add));
        return hosts;
    }

    /** Ties are broken by a hash, so that the work of a node that fails is taken over by many others. */
    private void fill(Part part, int count) {
        while (hostsOf(part).size() < count) {
            add(
                    part,
                    others(part)
                            .min(Comparator.comparing((String node) -> !hasRoom(node, part))
                                    .thenComparingLong(this::load)
                                    .thenComparingInt(node -> count(node, part))
                                    .thenComparingLong(node ->
                                            Numbers.hash(node.hashCode(), Numbers.hash(part.index(), part.duty()))))
                            .orElseThrow());
        }
    }

    /** Every shift makes the loads more even or relieves a disk that is too full, so this ends. */
    private void even() {
        double evenBytes =
                EVEN_PARTS * hosts.keySet().stream().mapToLong(sizes::of).max().orElse(0);
        for (Optional<Shift> next = bestShift(evenBytes); next.isPresent(); next = bestShift(evenBytes)) {
            Shift shift = next.get();
            hostsOf(shift.part).remove(shift.from);
            account(shift.part, shift.from, -1);
            add(shift.part, shift.to);
        }
    }

    /** A duty's parts work in step, so of equal shifts the one is taken that also evens out that duty. */
    private Optional<Shift> bestShift(double evenBytes) {
        return hosts.keySet().stream()
                .flatMap(part -> others(part)
                        .filter(to -> hasRoom(to, part))
                        .flatMap(to -> hostsOf(part).stream().map(from -> new Shift(part, from, to))))
                .filter(shift ->
                        load(shift.from) - load(shift.to) > evenBytes || load(shift.from) > sizes.roomOn(shift.from))
                .min(Comparator.comparingInt(this::extraCopies)
                        .thenComparingLong(shift -> load(shift.to))
                        .thenComparingLong(shift -> -load(shift.from))
                        .thenComparingInt(shift -> count(shift.to, shift.part) - count(shift.from, shift.part)));
    }

    /** Zero or less if the replica had to be copied anyway, or goes to a node that has it already. */
    private int extraCopies(Shift shift) {
        List<String> holders = present.replicas(shift.part);
        return (holders.contains(shift.from) ? 1 : 0) - (holders.contains(shift.to) ? 1 : 0);
    }

    private Stream<String> others(Part part) {
        List<String> taken = hostsOf(part);
        return nodes.stream().filter(node -> !taken.contains(node));
    }

    private boolean hasRoom(String node, Part part) {
        return load(node) + sizes.of(part) <= sizes.roomOn(node);
    }

    private void add(Part part, String node) {
        hostsOf(part).add(node);
        account(part, node, 1);
    }

    private void account(Part part, String node, int replicas) {
        loadBytes.merge(node, replicas * sizes.of(part), Long::sum);
        replicasOfDuty.merge(new Share(node, part.duty()), replicas, Integer::sum);
    }

    private List<String> hostsOf(Part part) {
        return hosts.getOrDefault(part, List.of());
    }

    private long load(String node) {
        return loadBytes.getOrDefault(node, 0L);
    }

    private int count(String node, Part part) {
        return replicasOfDuty.getOrDefault(new Share(node, part.duty()), 0);
    }
}
