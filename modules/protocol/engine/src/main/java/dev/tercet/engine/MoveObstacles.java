package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Move;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What each step of a move waits for at one moment, in words. The {@link Mover} takes a step when there is nothing, and
 * status shows the same words, so no move can wait without a reason.
 */
final class MoveObstacles {
    private final Tuning tuning;
    private final Copies copies;
    private final Disks disks;
    private final ClusterRecord record;
    private final Map<Part, List<String>> verifiedByPart = new HashMap<>();
    private final Map<String, List<Part>> copyingByNode = new HashMap<>();

    MoveObstacles(Tuning tuning, Copies copies, Disks disks, ClusterRecord record) {
        this.tuning = tuning;
        this.copies = copies;
        this.disks = disks;
        this.record = record;
        // A verified replica gives up its turn without waiting for T, since T may be waiting for the next one.
        for (Move move : record.pending().moves()) {
            move.filling().stream()
                    .filter(node ->
                            move.goal().contains(node) && !verified(move.part()).contains(node))
                    .forEach(node -> takeTurn(move.part(), node));
        }
    }

    void takeTurn(Part part, String node) {
        copyingByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(part);
    }

    List<String> verified(Part part) {
        return verifiedByPart.computeIfAbsent(part, copies::verified);
    }

    Optional<String> toStarting(Part part, String node) {
        List<Part> copying = copyingByNode.getOrDefault(node, List.of());
        if (!copies.peers().isAlive(node)) {
            return Optional.of(node + ", which is down");
        } else if (copying.size() >= tuning.engine().fillingPerNode) {
            return Optional.of("its turn at " + node);
        }
        return disks.bytesOf(part) + promisedBytes(node) > disks.roomForMore(node)
                ? Optional.of("room on the disk of " + node)
                : Optional.empty();
    }

    /**
     * Whether a replica that is filling should stop, and give its room back: it is no longer wanted, or the node's disk
     * would fill before its last copy ends. It goes on in any case if the others are not good copies at two sites.
     */
    boolean callsOff(Move move, String node, List<String> replicas) {
        boolean overflows =
                copyingByNode.getOrDefault(node, List.of()).reversed().indexOf(move.part()) == 0
                        && copies.peers().isAlive(node)
                        && promisedBytes(node) > disks.freeBytes(node);
        return (overflows || !move.goal().contains(node))
                && copies.areAtTwoSites(
                        move.part(),
                        replicas.stream().filter(other -> !other.equals(node)).toList());
    }

    private long promisedBytes(String node) {
        return copyingByNode.getOrDefault(node, List.of()).stream()
                .mapToLong(part -> disks.bytesLeft(part, node))
                .sum();
    }

    Optional<String> toCompleting(Part part, String node) {
        boolean isCurrent = copies.isCurrent(part, node, tuning.deadlines().lateMillis);
        if (isCurrent && verified(part).contains(node)) {
            return Optional.empty();
        } else if (!copies.peers().isAlive(node)) {
            return Optional.of(node + ", which is down");
        } else if (copies.state().progress().disputed()) {
            return Optional.of("the end of the dispute");
        }
        return Optional.of(node + " to " + (isCurrent ? "sync and read back its copy" : copying(part, node)));
    }

    /**
     * A replica is dropped only if, at this moment, all that stay are complete and at two sites, and both sites can count
     * the duty. A site counts only if it has every part, so a duty leaves a site all at once.
     */
    Optional<String> toDropping(Move move) {
        Part part = move.part();
        return move.goal().stream()
                .filter(node -> !record.pending().givenUp().contains(node))
                .flatMap(node -> toCompleting(part, node).stream())
                .findFirst()
                .or(() -> copies.areAtTwoSites(part, move.goal())
                        ? Optional.empty()
                        : Optional.of("a good copy at a second site"))
                .or(() -> move.goal().stream()
                        .map(record.topology()::siteOf)
                        .distinct()
                        .flatMap(site -> lackOfAPart(part.duty(), site).stream())
                        .findFirst());
    }

    private Optional<String> lackOfAPart(int duty, int site) {
        List<String> nodes = record.topology().nodeNames(site);
        return record.layout().partsOf(duty).stream()
                .filter(part -> verified(part).stream()
                        .noneMatch(node -> nodes.contains(node) && !record.isFilling(part, node)))
                .findFirst()
                .map(part ->
                        record.topology().siteName(site) + " to have the whole duty; it lacks " + record.nameOf(part));
    }

    private String copying(Part part, String node) {
        long watermark = copies.state().progress().watermark();
        long graph = copies.graphEpoch(part, node);
        long tally = copies.tallyEpoch(part, node);
        long behindS = (watermark - Math.min(graph, tally)) * record.settings().epochMs() / 1_000;
        String what = graph <= tally ? "the graph" : "the tally";
        return Math.min(graph, tally) <= record.firstEpoch()
                ? "copy " + what
                : "catch up on " + what + ", which is " + behindS + " s behind T";
    }
}
