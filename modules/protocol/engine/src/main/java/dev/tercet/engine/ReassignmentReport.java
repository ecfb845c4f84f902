package dev.tercet.engine;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Assignment;
import dev.tercet.model.Transfer;
import dev.tercet.planner.Stages;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shows the way to a new plan's triples as one move. Its bytes are those that are read, of which only some are copied. */
record ReassignmentReport(ClusterState state, Pace pace) {
    /** Empty once T has reached the last stage. The time left takes for granted that the disks have room. */
    Optional<Status.Move> of(ClusterRecord record) {
        long watermark = state.progress().watermark();
        Assignment newest = record.newestRules().assignment();
        Assignment atWatermark = state.rulesAt(watermark)
                .map(inForce -> inForce.rules().assignment())
                .orElse(newest);
        if (newest.fulfils(record.layout().plan()) && atWatermark.equals(newest)) {
            return Optional.empty();
        }
        List<Assignment> stages = new Stages(record.layout().plan(), record.historyEpochs()).from(atWatermark);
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
            } else if (i > 0 && !stage.owners().equals(stages.get(i - 1).owners())) {
                boolean copiesFirst = stage.settledAt() != atWatermark.settledAt();
                long epochs = copiesFirst ? record.historyEpochs() : Math.max(0, stage.settledAt() - watermark);
                millis += epochs * record.settings().epochMs();
            }
        }
        return Optional.of(move(record, atWatermark, bytes, bytesLeft, Math.ceilDiv(millis, 1_000)));
    }

    private static Status.Move move(ClusterRecord record, Assignment stage, long bytes, long bytesLeft, long seconds) {
        Transfer transfer = stage.transfer();
        boolean isPaused = transfer != null && transfer.stride() == 0;
        Long secondsLeft = isPaused ? null : seconds;
        String waitsFor = waitsFor(transfer);
        if (transfer == null || transfer.drops()) {
            return new Status.Move(Status.Move.TRIPLES, null, null, !isPaused, bytes, bytesLeft, secondsLeft, waitsFor);
        }
        String gaining = IntStream.range(0, stage.duties())
                .filter(transfer::copiesTo)
                .mapToObj(record.topology()::siteName)
                .collect(Collectors.joining(","));
        String source = record.topology().siteName(transfer.source());
        return new Status.Move(
                Status.Move.TRIPLES, source, gaining, !isPaused, bytes, bytesLeft, secondsLeft, waitsFor);
    }

    private static String waitsFor(@Nullable Transfer transfer) {
        if (transfer == null) {
            return "history_s to pass since the last copy, or room for the next";
        } else if (transfer.stride() == 0) {
            return "a fresh T, and room on the disks that it fills";
        }
        return transfer.drops() ? "edges to be dropped" : "edges to be copied";
    }
}
