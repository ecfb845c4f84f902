package dev.tercet.backup;

import dev.tercet.alerts.FirstAlerts;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Revocation;
import dev.tercet.engine.Founding;
import dev.tercet.model.Build;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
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
    /**
     * Returns the issue that tokens must name, if one of these nodes is the one that founds the cluster.
     *
     * @param emptyDisks by the names of their nodes. None is written to unless the whole backup is intact.
     */
    public String onto(Map<String, Disk> emptyDisks, Scheduler scheduler, Progress progress) {
        long watermark = backup.manifest().watermark();
        long nowMillis = scheduler.wallMillis();
        long clusterSeed = clusterSeed();
        // The time makes it differ from that of another restore with the same seed.
        String issue = Operations.Identity.nameOf(Numbers.hash(nowMillis, clusterSeed));
        Timetable kept = keptTimetable();
        Founder founder = new Founder(
                topology,
                kept == null ? clusterSeed : kept.seed(),
                kept == null ? null : clusterSeed,
                watermark,
                List.of(Revocation.ofEveryToken(nowMillis, List.of(issue))),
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
        List<SavedBatches.Piece> batches = batches();
        List<Privacy.OrderPage> erasures = backup.readErasures();
        try (BackedUpGraph graph = new BackedUpGraph(backup, founder, exchange, scratch, progress)) {
            FirstAlerts alerts =
                    founder.alerts(Objects.requireNonNullElse(backup.manifest().taken(), watermark));
            backup.readAlerts(alerts::add);
            alerts.finish(nowMillis);
            founder.inherit(batches, erasures);
            founder.fill(graph, progress);
        }
        if (exchange != null) {
            exchange.leave(own, nodes.size());
        }
        return issue;
    }

    /** Under the same retention, a file that leaves the parts out gets those of the backup's timetable. */
    public static Topology shaped(Topology file, Backup backup) {
        Timetable old = backup.manifest().timetable();
        Settings settings = file.settings();
        return old != null
                        && settings.parts() == 0
                        && old.parts() <= settings.mostParts()
                        && backup.manifest().retentionS() == settings.retentionS()
                ? file.with(settings.withParts(old.parts(), settings.shardsPerPart()))
                : file;
    }

    /** Otherwise the old seed is of no use, and whoever has read the backup should not know the new one. */
    private @Nullable Timetable keptTimetable() {
        Timetable old = backup.manifest().timetable();
        boolean fits = old != null
                && old.parts() == topology.parts()
                && old.epochMs() == topology.settings().epochMs()
                && backup.manifest().retentionS() == topology.settings().retentionS();
        return fits ? old : null;
    }

    /** What the operator must know of the new cluster, in whole sentences. */
    public List<String> notes() {
        Manifest manifest = backup.manifest();
        long then = manifest.retentionS();
        long now = topology.settings().retentionS();
        Timetable old = manifest.timetable();
        List<String> notes = new ArrayList<>();
        if (then != now) {
            notes.add("The backup's cluster had retention_s = " + then + ", but the new one will have " + now + ".");
        } else if (keptTimetable() != null && backup.isOnTimetable()) {
            notes.add("The new cluster has the backup's " + topology.parts()
                    + " parts, so each edge leaves just when it would have.");
        } else if (now > 0) {
            notes.add("Restored edges may leave up to 4.2% of the window, or 25 s, later than they would have, since "
                    + whyLate(old));
        }
        if (now > 0) {
            notes.add(
                    "Edges that have expired since the backup leave first. If they are many, T leaps to the present, and"
                            + " they stay until then.");
        }
        if (manifest.format() < Manifest.BATCHES_FORMAT) {
            notes.add("This backup is from before format 10, and does not say which calls were live. So its edges"
                    + " count as old ties, and a ring or a watched triangle that needs edges from before "
                    + Instant.ofEpochMilli(manifest.watermark()) + " to be one may raise no alert. Rings that had an"
                    + " alert by then, or that form wholly afterwards, are not affected.");
        }
        if (batches().stream().anyMatch(piece -> piece.origin().standsForUnlisted())) {
            notes.add("This backup does not list all its batches. So the look-up of a batch that is not found says 410,"
                    + " and names the backup's watermark, after which that means \"not saved\".");
        }
        if (!backup.readErasures().stream().allMatch(Privacy.OrderPage::complete)) {
            notes.add(
                    "This backup may not list all the erasures that came before it, so a Kafka source that reads older"
                            + " messages again can bring those numbers back. Once it has caught up, run `tercet erase --again"
                            + " LIST --since 0` with each list that you have exported.");
        }
        return notes;
    }

    private String whyLate(@Nullable Timetable old) {
        if (old == null) {
            return "the backup is from before format 11.";
        }
        if (keptTimetable() != null) {
            return "some may have been last seen before format 11, under another retention, or while expiry was paced.";
        }
        return "the backup's cluster had " + old.parts() + " parts and epochs of " + old.epochMs()
                + " ms, and the new one has " + topology.parts() + " and "
                + topology.settings().epochMs() + " ms.";
    }

    private List<SavedBatches.Piece> batches() {
        return backup.manifest().format() < Manifest.BATCHES_FORMAT
                ? List.of(SavedBatches.Piece.UNLISTED)
                : backup.readBatches();
    }

    /**
     * This names the cluster, so it is made from everything that shapes the first files. Machines that differ in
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
