package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Mutability;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The acts of {@link Family#UPKEEP}. */
final class UpkeepActs {
    private static final String PROMISE = "a change of a setting is adopted or refused, as its mutability says";

    /** None of these is ever drawn at founding, or set as the retention. */
    private static final Map<String, Object> OTHER_VALUES = new TreeMap<>(Map.of(
            "epoch_ms", 125,
            "lanes_per_site", 3,
            "parts", 11,
            "shards_per_part", 5,
            "history_s", 30,
            "retention_s", 777,
            "backlog_mb", 1_024,
            "erasure_s", 300,
            "delay_weight", 3.0,
            "locality", 0.0));

    /** A label, three pages of entries, the fences and the trailer. In less, the two ends may lose the same entries. */
    private static final int LEAST_FILE_BYTES = 6 * Disk.BLOCK_BYTES;

    private static final long REWRITES_MILLIS = 30_000;

    private record ShardFile(Machine machine, String path) {
        long epoch() {
            return StoredFiles.epochOf(path);
        }
    }

    private final Cluster cluster;
    private final Faults faults;

    UpkeepActs(Cluster cluster, Faults faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    void changeSettings() {
        OTHER_VALUES.forEach((name, value) -> {
            ObjectNode file = Json.MAPPER.valueToTree(cluster.topology().settings());
            Settings wanted = Json.MAPPER.convertValue(file.putPOJO(name, value), Settings.class);
            announce("the operator sets " + name + " to " + value);
            if (Mutability.of("settings." + name) == Mutability.FREE) {
                cluster.configure(wanted);
                cluster.orderChanges();
            } else {
                demandRefusal(name, cluster.topology().with(wanted));
            }
        });
        List<Machine> some =
                cluster.liveMachines().stream().filter(_ -> cluster.oneIn(3)).toList();
        announce(faults.cutPower(some));
        cluster.heal();
        // Subscribers who are at zero now leave their tallies within this time.
        cluster.sleep(4_000L * cluster.topology().settings().historyS());
    }

    private void demandRefusal(String name, Topology wanted) {
        cluster.retryUntilAnswered(PROMISE, name, () -> {
            Cluster.Reply<Integer> reply = cluster.ask(
                    cluster.pick(cluster.liveMachines()),
                    engine -> engine.operations().replan(wanted));
            if (reply.isOk()) {
                throw new Violation(PROMISE, "a new " + name + " was adopted");
            }
            return reply.error() == ErrorCode.CONFLICT ? Optional.empty() : Optional.of(reply.detail());
        });
    }

    void damageScratchFiles() {
        for (int round = 0; round < 3; round++) {
            boolean isEverywhere = cluster.oneIn(3);
            for (Machine machine : cluster.liveMachines()) {
                if (isEverywhere || cluster.oneIn(2)) {
                    announce("bits flip in " + machine.disk().damageScratchFiles() + " scratch files on "
                            + machine.name());
                }
            }
            cluster.sleep(cluster.random.nextLong(5_000));
        }
    }

    /**
     * The oldest file of each shard and its copies lose their first page, and the others their last. The oldest one's
     * log reaches all the others' epochs, so every entry is still somewhere.
     */
    void damageEveryFileOfAShard() {
        // Files of one epoch have the same pages, and mend each other without a salvage.
        long deadline = cluster.now() + REWRITES_MILLIS;
        while (shardsToDamage().stream().allMatch(UpkeepActs::areOfOneEpoch) && cluster.now() < deadline) {
            cluster.sleep(100);
        }
        announce(faults.cutPower(cluster.liveMachines()));
        for (List<ShardFile> files : shardsToDamage()) {
            ShardFile oldest = files.getFirst();
            for (ShardFile file : files) {
                boolean isOldest = areOfOneEpoch(files) ? file.equals(oldest) : file.epoch() == oldest.epoch();
                flipBit(file, isOldest ? Disk.BLOCK_BYTES : sizeOf(file) - Disk.BLOCK_BYTES);
            }
        }
    }

    /** Those that have one file on each of several machines, oldest first. */
    private List<List<ShardFile>> shardsToDamage() {
        return filesByShard().values().stream()
                .filter(files -> files.size() > 1 && files.stream().allMatch(file -> sizeOf(file) >= LEAST_FILE_BYTES))
                .filter(files ->
                        files.stream().map(ShardFile::machine).distinct().count() == files.size())
                .map(files -> files.stream()
                        .sorted(Comparator.comparingLong(ShardFile::epoch))
                        .toList())
                .toList();
    }

    private static boolean areOfOneEpoch(List<ShardFile> files) {
        return files.getFirst().epoch() == files.getLast().epoch();
    }

    private Map<String, List<ShardFile>> filesByShard() {
        Map<String, List<ShardFile>> files = new TreeMap<>();
        for (Machine machine : cluster.liveMachines()) {
            for (String path : machine.disk().files()) {
                if (Disk.holdsBlocks(path) && !StoredFiles.isDraft(path)) {
                    StoredFiles.pieceOf(path)
                            .ifPresent(shard -> files.computeIfAbsent(shard, _ -> new ArrayList<>())
                                    .add(new ShardFile(machine, path)));
                }
            }
        }
        return files;
    }

    private void flipBit(ShardFile file, int page) {
        int offset = page + cluster.random.nextInt(Disk.BLOCK_BYTES);
        file.machine.disk().flipBit(file.path, offset);
        announce("a bit flips at " + offset + " of " + file.path + " on " + file.machine.name());
    }

    private static int sizeOf(ShardFile file) {
        return file.machine.disk().read(file.path).length;
    }
}
