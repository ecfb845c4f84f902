package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.feed.Gap;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a replica whatever its disk lacks: the gaps in its log, and for each shard an intact file whose epoch lies within
 * the log. It does not ask why something is lacking, so it serves a move, a new disk, an old disk and damage alike.
 */
final class Mender {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final ChangeLog log;
    private final ShardFolder files;
    private final OtherReplicas others;
    private final Signal woken;
    private final Map<Integer, Long> missingBytes = new TreeMap<>();
    private List<Gap> unfillable = List.of();

    Mender(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.log = replica.log;
        this.files = replica.files;
        this.others = replica.others;
        this.woken = new Signal(scheduler);
    }

    long missingBytes() {
        return missingBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * The epoch at which the log should be cut, if it has a gap that no replica can fill but the lanes still can. A power
     * cut leaves such a gap when it keeps a later write and loses an earlier one.
     */
    Optional<Long> placeToCut() {
        long archived = node.membership.state().progress().archived();
        return log.gaps().stream()
                .filter(gap -> unfillable.contains(gap) && gap.after() >= archived)
                .map(Gap::after)
                .filter(epoch -> files.all().stream().allMatch(file -> file.epoch <= epoch))
                .findFirst();
    }

    /** Makes it look for work. Does not wait. */
    void wake() {
        if (hasWork()) {
            woken.fire();
        }
    }

    void run() {
        while (true) {
            woken.await(this::hasWork);
            String obstacle = "no replica within reach has a good copy yet";
            try {
                mendLog();
                mendFiles();
            } catch (TercetException e) {
                LOG.warn("{}: a repair failed, and will be repeated: {}", replica.folder, e.getMessage());
                obstacle = "its repair failed: " + e.getMessage();
            }
            if (hasWork()) {
                replica.reportObstacle(obstacle);
                scheduler.sleep(node.tuning.retryMillis);
            } else {
                missingBytes.clear();
                replica.forgetDamage();
            }
        }
    }

    private boolean hasWork() {
        return !replica.isCompleteOnDisk();
    }

    /**
     * A gap that no replica can fill is given up once every shard has a later file. That gives up all history before it,
     * so while queries may still ask about it, every replica must have been asked, and more than once.
     */
    private void mendLog() {
        List<Gap> failedBefore = unfillable;
        unfillable = List.of();
        if (log.gaps().isEmpty()) {
            return;
        }
        List<Gap> known = log.gaps();
        replica.reportDamage("its change log has gaps: " + known);
        log.fillGaps(replica::patch);
        if (log.gaps().isEmpty() || !node.membership.peers().isSettled()) {
            return;
        }
        boolean allWereAsked = others.areAll(others.survey());
        for (Gap gap : log.gaps()) {
            if (gap.through() <= files.oldestEpoch()
                    && ((allWereAsked && failedBefore.contains(gap)) || gap.through() <= replica.unaskedThrough())) {
                log.forget(gap.through());
            }
        }
        unfillable = log.gaps().stream().filter(known::contains).toList();
    }

    private void mendFiles() {
        List<Integer> lacking = files.all().stream()
                .filter(file -> !replica.isUsable(file))
                .map(file -> file.shard)
                .toList();
        missingBytes.keySet().retainAll(lacking);
        if (lacking.isEmpty()) {
            return;
        }
        List<Inventory> inventories = others.survey();
        for (int shard : lacking) {
            inventories.stream()
                    .flatMap(inventory -> inventory.file(shard).stream())
                    .findFirst()
                    .ifPresent(file -> missingBytes.putIfAbsent(shard, (long) file.pages() * PAGE_BYTES));
        }
        long surveyedMillis = scheduler.monotonicMillis();
        for (int shard : lacking) {
            if (scheduler.monotonicMillis() - surveyedMillis > node.tuning.retryMillis) {
                inventories = others.survey();
                surveyedMillis = scheduler.monotonicMillis();
            }
            mend(files.current(shard), inventories);
        }
    }

    private void mend(StoredFile old, List<Inventory> inventories) {
        if (replica.isUsable(old)) {
            return;
        }
        boolean logIsComing = inventories.stream().anyMatch(other -> other.logged() > log.through());
        if (old.epoch > log.through() && logIsComing) {
            return;
        }
        LoadedShard loaded = replica.shards.find(old.shard);
        if (!old.isDamaged && loaded != null && loaded.epoch >= log.unbrokenAfter()) {
            // Only the log behind the file is broken, and the memory still has what that held.
            replica.shards.want(loaded);
            return;
        }
        List<Inventory.File> targets = targets(old, inventories);
        if (!inventories.isEmpty()) {
            files.deleteDrafts(
                    old.shard,
                    ShardFolder.COPY,
                    targets.stream().map(Inventory.File::epoch).toList());
        }
        for (Inventory.File target : targets) {
            if (target.epoch() <= log.through() && copy(old, target, inventories)) {
                return;
            }
        }
        if (old.isOnDisk()
                && log.unbrokenAfter() == replica.shape.origin()
                && log.through()
                        >= Math.min(
                                old.epoch, node.membership.state().progress().archived())) {
            files.startFromOrigin(old);
            replica.unload(old.shard);
        } else if (targets.stream().noneMatch(Inventory.File::isIntact)) {
            if (!askForNewerFile(old.shard, inventories)) {
                salvage(old, inventories);
            }
        }
    }

    /** The files that would do, best first: the damaged one itself, since most of its pages are here, then the nearest. */
    private List<Inventory.File> targets(StoredFile old, List<Inventory> inventories) {
        List<Inventory.File> known = new ArrayList<>();
        if (old.isSource()) {
            known.add(old.describe());
        }
        inventories.forEach(inventory -> inventory.file(old.shard).ifPresent(known::add));
        return known.stream()
                .filter(file -> file.epoch() >= log.unbrokenAfter())
                .map(file -> known.stream()
                        .filter(file::matches)
                        .max(Comparator.comparing(Inventory.File::isIntact)
                                .thenComparing(same -> same.checksum() != null)
                                .thenComparingInt(Inventory.File::pages))
                        .orElseThrow())
                .filter(file -> file.pages() > 0)
                .distinct()
                .toList();
    }

    private boolean copy(StoredFile old, Inventory.File target, List<Inventory> inventories) {
        List<String> sources = inventories.stream()
                .filter(other -> other.file(old.shard).filter(target::matches).isPresent())
                .map(Inventory::node)
                .toList();
        FileCopy copy = new FileCopy(replica, node, target, sources);
        if (!node.copies.get(() -> copy.run(ShardFolder.COPY, bytes -> missingBytes.put(old.shard, bytes)))) {
            return false;
        }
        node.platform.counters().increment(copy.isRepair() ? Counter.PAGE_REPAIRS : Counter.SHARD_COPIES);
        // Otherwise a power cut could leave a file that the log does not reach.
        log.syncThrough(target.epoch());
        try {
            if (files.place(old, target.epoch(), ShardFolder.COPY).isPresent()) {
                replica.unload(old.shard);
            }
        } catch (TercetException e) {
            LOG.warn("{}: a copy is of no use: {}", replica.folder, e.getMessage());
            files.deleteDrafts(old.shard, ShardFolder.COPY, List.of());
            return false;
        }
        missingBytes.remove(old.shard);
        files.deleteDrafts(old.shard, ShardFolder.COPY, List.of());
        if (!old.isDamaged && old.epoch < target.epoch()) {
            // It is only out of date, and a disk that is nearly full has no room for two files of every shard.
            files.deleteLeftover(old.name());
        }
        return true;
    }

    /** The others' files are older than this log, but one that is intact can be rewritten. Returns whether one will. */
    private boolean askForNewerFile(int shard, List<Inventory> inventories) {
        Calls.File wanted = new Calls.File(replica.shape.part(), shard, log.unbrokenAfter());
        for (Inventory other : inventories) {
            if (others.ask(other.node(), Calls.REWRITE, wanted).orElse(false)) {
                return true;
            }
        }
        return false;
    }

    /** Each pair of files that turns out to have lost the same entries is tried only once, since both are read whole. */
    private void salvage(StoredFile old, List<Inventory> inventories) {
        if (!old.isSource() || old.pages == 0 || old.epoch < log.unbrokenAfter() || old.epoch > log.through()) {
            return;
        }
        for (Inventory other : inventories) {
            Inventory.File donor = other.file(old.shard).orElse(null);
            if (donor == null
                    || donor.pages() == 0
                    || hasFadedSince(old, donor)
                    || !old.uselessDonors.add(other.node() + " " + donor)) {
                continue;
            }
            try {
                node.copies.run(() -> old.using(() -> {
                    new FileSalvage(replica, node, old, other.node(), donor).run();
                    return true;
                }));
                files.place(old, old.epoch, ShardFolder.SALVAGE).ifPresent(_ -> replica.unload(old.shard));
                return;
            } catch (TercetException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    old.uselessDonors.remove(other.node() + " " + donor);
                    throw e;
                }
                LOG.warn(
                        "{}: the file on {} cannot mend {}: {}",
                        replica.folder,
                        other.node(),
                        old.name(),
                        e.getMessage());
            } finally {
                files.deleteDrafts(old.shard, ShardFolder.SALVAGE, List.of());
            }
        }
    }

    /** A salvage would then not give the damaged file's bytes. But the other replica can mend its file with this one. */
    private boolean hasFadedSince(StoredFile old, Inventory.File donor) {
        return donor.epoch() > old.epoch
                && !node.membership
                        .state()
                        .datesKeptAt(donor.epoch())
                        .equals(node.membership.state().datesKeptAt(old.epoch));
    }
}
