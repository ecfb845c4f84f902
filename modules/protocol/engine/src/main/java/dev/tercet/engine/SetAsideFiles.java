package dev.tercet.engine;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Membership;
import dev.tercet.platform.Disk;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that have lost their labels, once no repair can need them. They may name an erased number. Nothing
 * says whose such a file was, so it waits until the whole cluster is verified.
 */
final class SetAsideFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideFiles.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Disk disk;
    private final ClusterState state;
    private final Copies copies;
    private final Redundancy redundancy;

    SetAsideFiles(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.state = membership.state();
        this.copies = new Copies(state, membership.peers());
        this.redundancy = new Redundancy(
                state, membership.peers(), membership.links(), platform.tuning().deadlines());
    }

    /** An epoch. */
    long purgedThrough() {
        return paths().isEmpty() ? Long.MAX_VALUE : 0;
    }

    void run() {
        for (List<String> found = List.of(); ; found = paths()) {
            // In this pause the loss is noticed and reported, and an operator can look at the files.
            scheduler.sleep(Math.max(
                    platform.tuning().disk().minScrubRestMillis,
                    platform.tuning()
                            .forgetting()
                            .purgeMillis(state.record().settings().erasureS())));
            if (!found.isEmpty()) {
                deleteOnceSafe(found);
            }
        }
    }

    private void deleteOnceSafe(List<String> paths) {
        while (!isAllVerified()) {
            scheduler.sleep(platform.tuning().engine().reconcileMillis);
        }
        scheduler.offload(() -> paths.forEach(disk::delete));
        LOG.info("Deleted {}, since redundancy is whole", paths);
    }

    private boolean isAllVerified() {
        return redundancy.repairs().isEmpty()
                && state.record().layout().allParts().stream()
                        .allMatch(part ->
                                copies.areAtTwoSites(part, state.record().replicas(part)));
    }

    private List<String> paths() {
        return scheduler.offload(() -> disk.list(LabelledDisk.SET_ASIDE).isEmpty()
                ? List.of()
                : disk.paths().stream()
                        .filter(path -> path.startsWith(LabelledDisk.SET_ASIDE + "/"))
                        .toList());
    }
}
