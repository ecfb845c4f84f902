package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterRecord.Pending;
import dev.tercet.cluster.Move;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.planner.Hosting;
import dev.tercet.planner.Sizes;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns any change of nodes or sites into moves. It starts from where the replicas are, and not from an earlier goal, so
 * a second change midway keeps the copies that are still of use and calls off the others.
 */
record Goals(Scheduler scheduler, Disks disks) {
    /** The next version of the record, with these changes and the moves that they call for. */
    ClusterRecord revised(
            ClusterRecord record, Topology topology, List<Integer> retired, Layout layout, Pending pending) {
        Sizes sizes = disks.sizes(record);
        Layout goal = scheduler.offload(() ->
                Hosting.revise(topology, layout, Set.copyOf(pending.leaving()), Set.copyOf(pending.givenUp()), sizes));
        Map<Part, List<String>> filling = new HashMap<>();
        pending.moves().forEach(move -> filling.put(move.part(), move.filling()));
        List<Move> moves = new ArrayList<>();
        for (Part part : layout.allParts()) {
            List<String> replicas = layout.replicas(part);
            List<String> incomplete = filling.getOrDefault(part, List.of()).stream()
                    .filter(replicas::contains)
                    .toList();
            if (!goal.replicas(part).equals(replicas) || !incomplete.isEmpty()) {
                moves.add(new Move(part, goal.replicas(part), incomplete));
            }
        }
        return record.with(topology, retired, layout, pending.withMoves(moves));
    }

    /** The parts that would have too few replicas even after the record's moves. Earlier releases gave a shadow site one. */
    static List<Part> shortOfReplicas(ClusterRecord record) {
        Map<Part, List<String>> goals = new HashMap<>();
        record.pending().moves().forEach(move -> goals.put(move.part(), move.goal()));
        Set<String> unusable = new HashSet<>(record.pending().leaving());
        unusable.addAll(record.pending().givenUp());
        return record.layout().allParts().stream()
                .filter(part -> Hosting.areTooFew(
                        record.topology(),
                        record.layout().plan(),
                        part,
                        goals.getOrDefault(part, record.replicas(part)),
                        unusable))
                .toList();
    }

    /** A node that the record's moves would give a new replica and leave without room, if there is one. */
    Optional<String> overfilled(ClusterRecord record) {
        Map<Part, List<String>> goals = new HashMap<>();
        record.pending().moves().forEach(move -> goals.put(move.part(), atItsLargest(record, move)));
        Layout goal = record.layout().withReplicas(part -> goals.getOrDefault(part, record.replicas(part)));
        Sizes sizes = disks.sizes(record);
        return record.pending().moves().stream()
                .flatMap(move -> move.goal().stream()
                        .filter(node -> !record.replicas(move.part()).contains(node)))
                .distinct()
                .filter(node -> !Hosting.fits(goal, node, sizes))
                .findFirst();
    }

    /** A duty leaves a site all at once, so until then its replicas there need their room too. */
    private static List<String> atItsLargest(ClusterRecord record, Move move) {
        Topology topology = record.topology();
        List<Integer> sites = move.goal().stream().map(topology::siteOf).toList();
        return Stream.concat(
                        move.goal().stream(),
                        record.replicas(move.part()).stream().filter(node -> !sites.contains(topology.siteOf(node))))
                .toList();
    }
}
