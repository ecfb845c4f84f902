package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.model.Build;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster's record, or founds the cluster, and makes sure that this node's disk belongs to it. */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);

    /** @param platform with a disk that labels its files for this node, and a network that reaches only its cluster */
    record Joined(Platform platform, Membership membership) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Topology configured;
    private final String name;
    private final Consumer<Settings> check;
    private String waitingFor = "";

    Joiner(Platform platform, Topology configured, String name, Consumer<Settings> check) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.configured = configured;
        this.name = name;
        this.check = check;
    }

    /** Waits for as long as it takes. Fails with CONFLICT if this node or its disk does not belong here, or as the check does. */
    Joined join() {
        Optional<Owner> onDisk = scheduler.offload(() -> FolderCheck.ownerOf(platform.disk(), name));
        new Upgrade(platform).serve();
        while (true) {
            try {
                return tryToJoin(onDisk);
            } catch (TercetException e) {
                if (e.code() == ErrorCode.CONFLICT || e.code() == ErrorCode.BAD_REQUEST) {
                    throw e;
                }
                if (!e.getMessage().equals(waitingFor)) {
                    LOG.info("Waiting to join: {}", e.getMessage());
                }
                waitingFor = e.getMessage();
                scheduler.sleep(platform.tuning().deadlines().retryMillis);
            }
        }
    }

    private Joined tryToJoin(Optional<Owner> onDisk) {
        Registry registry = platform.registry();
        var reads = Stream.of(
                        ClusterRecord.KEY, Progress.KEY, Witness.key(name), Registry.CLUSTER_ID, RollbackAlarm.KEY)
                .map(registry::read)
                .toList();
        Registry.Document document = scheduler.await(reads.get(0));
        if (document.version() == Registry.ABSENT) {
            found(onDisk);
            return tryToJoin(onDisk);
        }
        Upgrade.requireReadable(document.bytes());
        ClusterRecord record = Json.read(document.bytes(), ClusterRecord.class);
        checkOwner(record, onDisk);
        Platform labelled = platform.withDisk(new LabelledDisk(platform, Founding.owner(record, name)));
        Registry.Document starts = scheduler.await(reads.get(2));
        Witness.check(labelled, name, starts);
        RollbackAlarm alarm = new RollbackAlarm(platform, name);
        alarm.requireNone(scheduler.await(reads.get(4)));
        checkMembership(record);
        check.accept(record.settings());
        if (record.format() < Build.OLDEST_LIVE_FORMAT) {
            new Upgrade(platform).raiseFormat(record);
            return tryToJoin(onDisk);
        }
        int site = record.topology().siteOf(name);
        if (!record.isAwaited(site)) {
            scheduler.await(registry.write(ClusterRecord.KEY, Json.write(record.joinedBy(site)), document.version()));
            return tryToJoin(onDisk);
        }
        scheduler.offload(() -> claim(labelled.disk(), record));
        Progress progress = Progress.of(scheduler.await(reads.get(1)), record);
        // Two restores of one backup with one seed file differ only in their registries.
        String cluster = Long.toHexString(Numbers.hash(
                Founding.owner(record, name).cluster(),
                Crc.of(scheduler.await(reads.get(3)).bytes())));
        Platform joined = labelled.withNetwork(new ClusterNetwork(platform.network(), cluster));
        Witness witness = Witness.begin(
                labelled,
                record.topology().withAddressesOf(configured).node(name).orElseThrow(),
                starts);
        long everyMillis = Witness.everyMillis(platform.tuning(), record);
        Membership membership = new Membership(joined, name, witness.boot(), record, progress);
        platform.scope().spawn("witness", () -> witness.run(everyMillis, membership.state()::setHasQuorum));
        platform.scope()
                .spawn(
                        "rollback alarm",
                        () -> alarm.watch(
                                2 * everyMillis,
                                joined.network(),
                                () -> membership.state().record().topology().nodeNames()));
        new Upgrade(platform).follow(membership, Founding.owner(record, name));
        return new Joined(joined, membership);
    }

    /** A new cluster starts at epoch 0, since empty epochs cost nothing and the founder's clock may be wrong. */
    private void found(Optional<Owner> onDisk) {
        long seed = scheduler.random().nextLong();
        ClusterRecord record = scheduler.offload(() -> onDisk.isEmpty()
                ? Founding.record(configured, seed, 0)
                : Founding.proposal(new LabelledDisk(platform, onDisk.get()), configured)
                        .orElseThrow(() -> new TercetException(
                                ErrorCode.CONFLICT,
                                "the data folder belongs to " + onDisk.get() + ", which the registry does not know")));
        onDisk.ifPresent(owner -> Founding.publishLists(platform, new LabelledDisk(platform, owner), record));
        if (scheduler.await(platform.registry().write(ClusterRecord.KEY, Json.write(record), Registry.ABSENT))) {
            LOG.info("Founded a cluster of {} sites", record.sites());
        }
    }

    private void checkOwner(ClusterRecord record, Optional<Owner> onDisk) {
        Owner expected = Founding.owner(record, name);
        if (onDisk.isPresent()
                && !onDisk.get().equals(expected)
                && scheduler.offload(() -> Founding.hasProposal(platform.disk()))) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the data folder belongs to " + onDisk.get() + ", but this is " + expected
                            + ". The node that founded the cluster was not restored, or was restored with another"
                            + " backup, seed file, configuration or release than this one. Stop every node, empty"
                            + " every data folder, and restore all of them with the same four");
        }
        FolderCheck.require(onDisk, expected);
    }

    private void checkMembership(ClusterRecord record) {
        if (record.topology().node(name).isEmpty()) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "this node is new; add it with `tercet replan --config FILE`");
        }
        if (record.isRetired(record.topology().siteOf(name))) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "this site is retired; bring it back with `tercet site restore "
                            + record.topology().siteName(record.topology().siteOf(name)) + "`");
        }
    }

    /** Gives the folder a label of the cluster's format, even if the node never stores anything else. */
    private void claim(Disk disk, ClusterRecord record) {
        Founding.withdraw(disk);
        byte[] text = FolderCheck.IDENTITY_TEXT.getBytes(StandardCharsets.UTF_8);
        try (Disk.File file = disk.open(FolderCheck.IDENTITY)) {
            if (file.size() == 0) {
                file.append(text, 0, text.length);
                file.sync();
            }
        }
        FolderCheck.raiseFormat(platform.disk(), Founding.owner(record, name), record.format());
    }
}
