package dev.tercet.engine;

import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import dev.tercet.runtime.Disk;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Registry;
import dev.tercet.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster's record, or founds the cluster, and makes sure that this node's disk belongs to it. */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
    private static final String IDENTITY = "identity";
    private static final long RETRY_MILLIS = 300;

    private record Identity(long cluster, String node) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Topology configured;
    private final String name;
    private String waitingFor = "";

    Joiner(Platform platform, Topology configured, String name) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.configured = configured;
        this.name = name;
    }

    /** Waits for as long as it takes. Fails only with CONFLICT, if the disk is another cluster's or another node's. */
    Membership join() {
        while (true) {
            try {
                return tryToJoin();
            } catch (TercetException e) {
                if (e.code() == ErrorCode.CONFLICT) {
                    throw e;
                }
                if (!e.getMessage().equals(waitingFor)) {
                    LOG.info("Waiting to join: {}", e.getMessage());
                }
                waitingFor = e.getMessage();
                scheduler.sleep(RETRY_MILLIS);
            }
        }
    }

    private Membership tryToJoin() {
        Registry registry = platform.registry();
        String bootKey = "boot-" + name;
        var reads = Stream.of(ClusterRecord.KEY, Progress.KEY, bootKey)
                .map(registry::read)
                .toList();
        Optional<Identity> onDisk = scheduler.offload(this::readIdentity);
        Registry.Document document = scheduler.await(reads.get(0));
        if (document.version() == Registry.ABSENT) {
            found(onDisk);
            return tryToJoin();
        }
        ClusterRecord record = Json.read(document.bytes(), ClusterRecord.class);
        check(record, onDisk);
        if (onDisk.isEmpty()) {
            scheduler.offload(() -> writeIdentity(identity(record)));
        }
        Progress progress = Progress.of(scheduler.await(reads.get(1)), record);
        int lastBoot = scheduler.await(reads.get(2)).version();
        if (!scheduler.await(registry.write(bootKey, new byte[0], lastBoot))) {
            throw new TercetException(ErrorCode.NOT_READY, "an earlier start of this node was still being recorded");
        }
        return new Membership(platform, name, lastBoot + 1, record, progress);
    }

    /** Feeds start at epoch 0, since empty epochs cost nothing and the founder's clock may be wrong. */
    private void found(Optional<Identity> onDisk) {
        if (onDisk.isPresent()) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "the data folder belongs to a cluster that the registry does not know");
        }
        Generation first =
                scheduler.offload(() -> Planner.generation(0, configured, Set.of(), Traffic.expected(configured)));
        ClusterRecord record = ClusterRecord.first(scheduler.random().nextLong(), 0, configured, first);
        if (scheduler.await(platform.registry().write(ClusterRecord.KEY, Json.write(record), Registry.ABSENT))) {
            LOG.info("Founded a cluster of {} sites", record.sites());
        }
    }

    private void check(ClusterRecord record, Optional<Identity> onDisk) {
        if (record.format() > ClusterRecord.FORMAT) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "the cluster has format " + record.format() + "; upgrade this node");
        }
        if (onDisk.isPresent() && !onDisk.get().equals(identity(record))) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the data folder belongs to another cluster or node (" + onDisk.get().node + ")");
        }
        if (record.topology().node(name).isEmpty()) {
            throw new TercetException(ErrorCode.NOT_READY, "this node is new; add it with `tercet replan`");
        }
        if (record.isRetired(record.topology().siteOf(name))) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "this site is retired; bring it back with `tercet site restore`");
        }
    }

    /** A hash, so that the disk does not give the cluster's seed away. */
    private Identity identity(ClusterRecord record) {
        return new Identity(Numbers.hash(1, record.seed()) >>> 16, name);
    }

    /** A damaged file counts as none: it must not keep the node from starting. */
    private Optional<Identity> readIdentity() {
        try (Disk.File file = platform.disk().open(IDENTITY)) {
            String[] lines =
                    new String(file.read(0, (int) Math.min(file.size(), 1024)), StandardCharsets.UTF_8).split("\n");
            return lines.length == 2 && lines[0].equals(lines[1])
                    ? Optional.of(Json.read(lines[0].getBytes(StandardCharsets.UTF_8), Identity.class))
                    : Optional.empty();
        } catch (UncheckedIOException | TercetException damaged) {
            return Optional.empty();
        }
    }

    /** The line is written twice, which tells damage from another identity. */
    private void writeIdentity(Identity identity) {
        String line = new String(Json.write(identity), StandardCharsets.UTF_8) + "\n";
        byte[] bytes = line.repeat(2).getBytes(StandardCharsets.UTF_8);
        try (Disk.File file = platform.disk().open(IDENTITY)) {
            file.truncate(0);
            file.append(bytes, 0, bytes.length);
            file.sync();
        }
    }
}
