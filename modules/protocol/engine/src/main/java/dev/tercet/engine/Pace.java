package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Assignment;
import dev.tercet.model.Transfer;
import dev.tercet.platform.tuning.EngineTuning;

/** How fast a {@link Transfer} may go, by the size of the largest part that it has to read. */
record Pace(EngineTuning tuning, Disks disks) {
    long partBytes(ClusterRecord record, Assignment stage, Transfer transfer) {
        return record.layout().allParts().stream()
                .filter(part -> transfer.drops() ? stage.involves(part.duty()) : part.duty() == transfer.source())
                .mapToLong(disks::graphBytes)
                .max()
                .orElse(0);
    }

    int fullStride(ClusterRecord record, Assignment stage, Transfer transfer) {
        long millis = Math.max(
                tuning.leastTransferMillis, 1_000 * partBytes(record, stage, transfer) / tuning.transferBytesPerS);
        return Math.clamp(Math.ceilDiv(Transfer.PLACES * stepMillis(record), millis), 1, Transfer.PLACES);
    }

    static long stepMillis(ClusterRecord record) {
        return record.settings().stepEpochs() * record.settings().epochMs();
    }
}
