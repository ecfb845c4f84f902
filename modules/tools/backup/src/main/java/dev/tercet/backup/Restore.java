package dev.tercet.backup;

import dev.tercet.alerts.FirstAlerts;
import dev.tercet.cluster.Revocation;
import dev.tercet.model.Numbers;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Turns a backup into the data folders of a new cluster, of any shape. Nothing is counted again.
 *
 * <p>No backup knows which tokens its cluster went on to revoke, or which ids it went on to give to alerts. So the new
 * cluster accepts no token that is older than the restore, and numbers its alerts on from the time of the restore.
 *
 * @param seed the new cluster's, which must be the same on all of its machines
 */
public record Restore(Backup backup, Topology topology, long seed, Path scratch) {
    /** @param emptyDisks by the names of their nodes. None is written to unless the whole backup is intact. */
    public void onto(Map<String, Disk> emptyDisks, Scheduler scheduler, Progress progress) {
        long watermark = backup.manifest().watermark();
        long nowMillis = scheduler.wallMillis();
        // Machines that are given different backups by mistake then belong to different clusters, and refuse each
        // other.
        Founder founder = new Founder(
                topology,
                Numbers.hash(watermark, seed),
                watermark,
                List.of(Revocation.ofEveryToken(nowMillis)),
                emptyDisks,
                scheduler);
        try (BackedUpGraph graph = new BackedUpGraph(backup, founder.grouping(), founder.shards(), scratch, progress)) {
            FirstAlerts alerts = founder.alerts();
            backup.readAlerts(alerts::add);
            alerts.finish(nowMillis);
            founder.fill(graph, progress);
        }
    }
}
