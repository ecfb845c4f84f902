package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Report;

/**
 * How much each lane may hold while it waits for new replicas. All lanes together hold no more than they leave over on
 * any disk, and never take the room that those replicas need, since nothing else would end the wait.
 *
 * @param fullBytes the free space at which ingest is refused
 */
record LaneRoom(ClusterState state, Disks disks, long fullBytes) {
    long bytesPerLane() {
        ClusterRecord record = state.record();
        long leastBytes = disks.peers().liveReports().stream()
                .mapToLong(this::bytesOver)
                .min()
                .orElse(0);
        return leastBytes / ((long) record.sites() * record.settings().lanesPerSite());
    }

    /** No room is kept for replicas that do not fit anyway. Status asks the operator for some. */
    private long bytesOver(Report report) {
        long neededBytes = state.record().pending().moves().stream()
                .filter(move -> move.goal().contains(report.node()))
                .mapToLong(move -> disks.bytesLeft(move.part(), report.node()))
                .sum();
        long overBytes = disks.freeBytes(report.node()) - neededBytes;
        return overBytes >= 0 ? overBytes : report.diskFreeBytes() - fullBytes;
    }
}
