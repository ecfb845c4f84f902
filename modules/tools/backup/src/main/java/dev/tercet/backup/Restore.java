package dev.tercet.backup;

import dev.tercet.alerts.FirstAlerts;
import dev.tercet.api.Operations;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Revocation;
import dev.tercet.engine.Founding;
import dev.tercet.model.Build;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a backup into the data folders of a new cluster, of any shape. Nothing is counted again.
 *
 * <p>No backup knows which tokens its cluster went on to revoke, or which ids it went on to give to alerts. So the new
 * cluster accepts no token that is older than the restore, and numbers its alerts on from the time of the restore.
 *
 * @param seed a secret from which the new cluster's own is made. It must be the same on all of its machines.
 * @param shared a place for an {@link Exchange}, or null if each machine reads the whole backup
 */
public record Restore(
        Backup backup,
        Topology topology,
        long seed,
        Path scratch,
        @Nullable Location shared) {
    /** @param emptyDisks by the names of their nodes. None is written to unless the whole backup is intact. */
    public void onto(Map<String, Disk> emptyDisks, Scheduler scheduler, Progress progress) {
        long watermark = backup.manifest().watermark();
        long nowMillis = scheduler.wallMillis();
        long clusterSeed = clusterSeed();
        Founder founder = new Founder(
                topology,
                clusterSeed,
                watermark,
                List.of(Revocation.ofEveryToken(nowMillis, List.of(issue()))),
                emptyDisks,
                scheduler);
        List<String> nodes = topology.sites().stream()
                .flatMap(site -> site.nodes().stream().map(Topology.Node::name))
                .toList();
        List<Integer> own = emptyDisks.keySet().stream().map(nodes::indexOf).toList();
        Exchange exchange = shared == null ? null : Exchange.of(shared, seed, clusterSeed);
        if (exchange != null) {
            List<Integer> parts = IntStream.range(0, backup.parts())
                    .filter(part -> own.contains(part % nodes.size()))
                    .boxed()
                    .toList();
            progress.begin("dealing out the backup", backup.tableBytes() / backup.parts() * parts.size());
            parts.parallelStream()
                    .forEach(part ->
                            exchange.deal(backup, part, founder.grouping(), founder.homes(), scratch, progress));
        }
        List<SavedBatches.Piece> batches = backup.readBatches();
        try (BackedUpGraph graph = new BackedUpGraph(backup, founder, exchange, scratch, progress)) {
            FirstAlerts alerts =
                    founder.alerts(Objects.requireNonNullElse(backup.manifest().taken(), watermark));
            backup.readAlerts(alerts::add);
            alerts.finish(nowMillis);
            founder.inherit(batches);
            founder.fill(graph, progress);
        }
        if (exchange != null) {
            exchange.leave(own, nodes.size());
        }
    }

    /** The new cluster accepts only tokens that name this, as none from before the restore can. */
    public String issue() {
        return Operations.Identity.nameOf(clusterSeed());
    }

    /**
     * The seed names the cluster, so it is made from everything that shapes the first files. Machines that differ in
     * any of it then belong to different clusters, and refuse each other. Only addresses may differ.
     */
    private long clusterSeed() {
        List<Topology.Site> sites = topology.sites().stream()
                .map(site -> site.withNodes(site.nodes().stream()
                        .map(node -> new Topology.Node(node.name(), "", 0, 0))
                        .toList()))
                .toList();
        ClusterRecord planned = Founding.record(new Topology(sites, topology.links(), topology.settings()), seed, 0);
        String digest = Manifest.sha256(Json.write(List.of(Build.VERSION, backup.manifest(), planned)));
        return HexFormat.fromHexDigitsToLong(digest, 0, 16);
    }
}
