package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Move;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Takes every move one step further: adds replicas to nodes that have time and room for them, notes which new replicas
 * are complete, calls off those that should not go on, and drops the old ones of a part whose goal is reached. It keeps nothing between steps.
 */
final class Mover {
    private final Copies copies;
    private final ClusterRecord record;
    private final MoveObstacles obstacles;

    Mover(Tuning tuning, Copies copies, Disks disks, ClusterRecord record) {
        this.copies = copies;
        this.record = record;
        this.obstacles = new MoveObstacles(tuning, copies, disks, record);
    }

    /** The next version of the record, or the same one if no move can go on just now. */
    ClusterRecord step() {
        List<Move> moves =
                record.pending().moves().stream().map(this::withoutComplete).toList();

        Map<Part, List<String>> replicas = new HashMap<>();
        Map<Part, Move> unfinished = new HashMap<>();
        for (Move move : mostAtRiskFirst(moves)) {
            if (isReached(move)) {
                replicas.put(move.part(), move.goal());
            } else {
                List<String> added = start(move);
                List<String> kept = withoutCalledOff(move);
                List<String> filling =
                        move.filling().stream().filter(kept::contains).toList();
                replicas.put(move.part(), concat(kept, added));
                unfinished.put(move.part(), new Move(move.part(), move.goal(), concat(filling, added)));
            }
        }
        Layout layout = record.layout().withReplicas(part -> replicas.getOrDefault(part, record.replicas(part)));
        List<Move> left = moves.stream()
                .map(move -> unfinished.get(move.part()))
                .filter(Objects::nonNull)
                .toList();
        return left.equals(record.pending().moves())
                ? record
                : record.with(
                        record.topology(),
                        record.retired(),
                        layout,
                        record.pending().withMoves(left));
    }

    private Move withoutComplete(Move move) {
        List<String> incomplete = move.filling().stream()
                .filter(node -> obstacles.toCompleting(move.part(), node).isPresent())
                .toList();
        return new Move(move.part(), move.goal(), incomplete);
    }

    private List<String> withoutCalledOff(Move move) {
        List<String> kept = new ArrayList<>(record.replicas(move.part()));
        for (String node : move.filling()) {
            if (obstacles.callsOff(move, node, kept)) {
                kept.remove(node);
            }
        }
        return kept;
    }

    private boolean isReached(Move move) {
        Part part = move.part();
        List<String> present = record.replicas(part);
        if (!present.containsAll(move.goal()) || move.filling().stream().anyMatch(move.goal()::contains)) {
            return false;
        }
        return move.goal().containsAll(present) || obstacles.toDropping(move).isEmpty();
    }

    /** Returns the nodes whose turn it is. */
    private List<String> start(Move move) {
        List<String> added = new ArrayList<>();
        for (String node : move.goal()) {
            if (!record.replicas(move.part()).contains(node)
                    && obstacles.toStarting(move.part(), node).isEmpty()) {
                obstacles.takeTurn(move.part(), node);
                added.add(node);
            }
        }
        return added;
    }

    /** A part that has copies at only one site comes first, since the lanes cannot be trimmed until it has two. */
    private List<Move> mostAtRiskFirst(List<Move> moves) {
        Map<Part, Integer> safety = new HashMap<>();
        for (Move move : moves) {
            List<String> verified = obstacles.verified(move.part());
            safety.put(move.part(), copies.areAtTwoSites(move.part(), verified) ? verified.size() : 0);
        }
        return moves.stream()
                .sorted(Comparator.comparing(move -> safety.getOrDefault(move.part(), 0)))
                .toList();
    }

    private static List<String> concat(List<String> some, List<String> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
