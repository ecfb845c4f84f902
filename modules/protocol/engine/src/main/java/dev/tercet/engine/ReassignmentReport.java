package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.RulesInForce;
import dev.tercet.model.Assignment;
import dev.tercet.model.Plan;
import dev.tercet.model.Transfer;
import dev.tercet.planner.PrefixStages;
import dev.tercet.planner.Stages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Shows the way to a new plan's triples as one move, and that to new prefixes as another. Their bytes are those that are
 * read, of which only some are copied.
 */
record ReassignmentReport(ClusterState state, Pace pace) {
    /** Each is listed until T has reached its last stage. The time left takes for granted that the disks have room. */
    List<Status.Move> of(ClusterRecord record) {
        Plan plan = record.layout().plan();
        PrefixStages prefixStages = Reassigner.prefixStages(record);
        Assignment present = state.rulesAt(state.progress().watermark())
                .map(RulesInForce::rules)
                .orElseGet(record::newestRules)
                .assignment();
        List<Assignment> ends = List.of(present, record.newestRules().assignment());
        boolean triplesChange =
                ends.stream().anyMatch(stage -> !stage.afterRegrouping().fulfils(plan));
        boolean prefixesGoFirst = present.regrouping() != null || !triplesChange;
        List<Status.Move> moves = new ArrayList<>();
        if (triplesChange) {
            List<Assignment> stages = new Stages(plan, record.historyEpochs()).from(present.afterRegrouping());
            moves.add(along(record, Status.Move.TRIPLES, stages, prefixesGoFirst));
        }
        if (!ends.stream().allMatch(prefixStages::isDone)) {
            List<Assignment> stages = prefixStages.from(
                    prefixesGoFirst
                            ? present
                            : Assignment.of(plan).withPrefixes(present.prefixesOr(prefixStages.founding())));
            moves.add(along(record, Status.Move.PREFIXES, stages, !prefixesGoFirst));
        }
        return moves;
    }

    private Status.Move along(ClusterRecord record, String name, List<Assignment> stages, boolean waits) {
        long watermark = state.progress().watermark();
        Assignment atWatermark = stages.getFirst();
        long bytes = 0;
        long bytesLeft = 0;
        long millis = pace.tuning().horizonMillis;
        for (int i = 0; i < stages.size(); i++) {
            Assignment stage = stages.get(i);
            Transfer transfer = stage.transfer();
            if (transfer != null) {
                long all = record.layout().parts() * pace.partBytes(record, stage, transfer);
                int left = Transfer.PLACES
                        - transfer.placeAfter(watermark, record.settings().stepEpochs());
                int stride = transfer.stride() > 0 ? transfer.stride() : pace.fullStride(record, stage, transfer);
                bytes += all;
                bytesLeft += (long) ((double) all * left / Transfer.PLACES);
                millis += Math.ceilDiv(left, stride) * Pace.stepMillis(record);
            }
            if (i > 0 && !stage.countsLike(stages.get(i - 1))) {
                boolean copiesFirst = stage.settledAt() != atWatermark.settledAt();
                long epochs = copiesFirst ? record.historyEpochs() : Math.max(0, stage.settledAt() - watermark);
                millis += epochs * record.settings().epochMs();
            }
        }
        return waits
                ? new Status.Move(name, null, null, false, bytes, bytesLeft, null)
                : move(record, name, atWatermark, bytes, bytesLeft, Math.ceilDiv(millis, 1_000));
    }

    private static Status.Move move(
            ClusterRecord record, String name, Assignment stage, long bytes, long bytesLeft, long seconds) {
        Transfer transfer = stage.transfer();
        boolean isPaused = transfer != null && transfer.stride() == 0;
        Long secondsLeft = isPaused ? null : seconds;
        if (transfer == null || transfer.drops()) {
            return new Status.Move(name, null, null, !isPaused, bytes, bytesLeft, secondsLeft);
        }
        String gaining =
                transfer.gaining().stream().map(record.topology()::siteName).collect(Collectors.joining(","));
        String source = record.topology().siteName(transfer.source());
        return new Status.Move(name, source, gaining, !isPaused, bytes, bytesLeft, secondsLeft);
    }
}
