package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Move;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists what is left to move, and estimates the time from how fast each node has been filling. */
final class MoveReport {
    /** The most that a node has had left to copy since it was last idle, and when. */
    private record Start(long bytesLeft, long atMillis) {}

    private final Scheduler scheduler;
    private final Tuning tuning;
    private final Copies copies;
    private final Disks disks;
    private final ReassignmentReport reassignment;
    private final Departures departures;
    private final Map<String, Start> starts = new HashMap<>();

    MoveReport(Platform platform, Copies copies, Disks disks, ReassignmentReport reassignment, Departures departures) {
        this.departures = departures;
        this.reassignment = reassignment;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning();
        this.copies = copies;
        this.disks = disks;
    }

    /** Those that have started come first. */
    List<Status.Move> list(ClusterRecord record) {
        List<Status.Move> moves = new ArrayList<>();
        MoveObstacles obstacles = new MoveObstacles(tuning, copies, disks, record);
        record.pending().moves().forEach(move -> describe(record, move, obstacles, moves));
        moves.sort(Comparator.comparing(move -> !move.started()));
        record.pending()
                .leaving()
                .forEach(node -> moves.add(new Status.Move(
                        Status.Move.LANES,
                        node,
                        null,
                        true,
                        0,
                        0,
                        null,
                        departures.obstacle(record, node).orElse(null))));
        return Stream.concat(reassignment.of(record).stream(), timed(moves).stream())
                .toList();
    }

    private void describe(ClusterRecord record, Move move, MoveObstacles obstacles, List<Status.Move> into) {
        String name = record.nameOf(move.part());
        List<String> present = record.replicas(move.part());
        Iterator<String> old =
                present.stream().filter(node -> !move.goal().contains(node)).iterator();
        long bytes = disks.bytesOf(move.part());
        int listed = into.size();
        for (String node : move.goal()) {
            if (!present.contains(node) || move.filling().contains(node)) {
                long left = Math.min(bytes, disks.bytesLeft(move.part(), node));
                boolean isStarted = present.contains(node);
                Optional<String> wait =
                        isStarted ? obstacles.toCompleting(move.part(), node) : obstacles.toStarting(move.part(), node);
                into.add(new Status.Move(
                        name,
                        old.hasNext() ? old.next() : null,
                        node,
                        isStarted,
                        bytes,
                        left,
                        null,
                        wait.orElse(null)));
            }
        }
        if (old.hasNext() || into.size() == listed) {
            String wait = into.size() > listed
                    ? "its new replicas"
                    : obstacles.toDropping(move).orElse(null);
            into.add(new Status.Move(name, old.hasNext() ? old.next() : null, null, true, bytes, 0, null, wait));
        }
    }

    /** A node fills its replicas one after another, so each move also waits for those before it. */
    private List<Status.Move> timed(List<Status.Move> moves) {
        Map<String, Long> leftByNode = moves.stream()
                .filter(move -> move.to() != null)
                .collect(Collectors.groupingBy(Status.Move::to, Collectors.summingLong(Status.Move::bytesLeft)));
        starts.keySet().retainAll(leftByNode.keySet());
        long now = scheduler.monotonicMillis();
        leftByNode.forEach((node, left) ->
                starts.merge(node, new Start(left, now), (old, fresh) -> left > old.bytesLeft ? fresh : old));
        Map<String, Long> queued = new HashMap<>();
        List<Status.Move> timed = new ArrayList<>();
        for (Status.Move move : moves) {
            String to = move.to();
            Long seconds = to == null
                    ? null
                    : seconds(to, leftByNode.getOrDefault(to, 0L), queued.merge(to, move.bytesLeft(), Long::sum));
            timed.add(new Status.Move(
                    move.part(),
                    move.from(),
                    to,
                    move.started(),
                    move.bytes(),
                    move.bytesLeft(),
                    seconds,
                    move.waitsFor()));
        }
        return timed;
    }

    private @Nullable Long seconds(String node, long nodeBytesLeft, long bytes) {
        Start start = starts.get(node);
        if (start == null || start.bytesLeft == nodeBytesLeft || bytes == 0) {
            return null;
        }
        double elapsedS = (scheduler.monotonicMillis() - start.atMillis) / 1_000.0;
        return (long) Math.ceil(elapsedS * bytes / (start.bytesLeft - nodeBytesLeft));
    }
}
