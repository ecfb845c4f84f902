package dev.tercet.simulation;

import dev.tercet.fakes.DiskOperation;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.Disk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Single faults of the disks of running nodes, each of which returns what it did. None knows the layout of any file. */
final class DiskHarm {
    private static final int SECTOR_BYTES = 512;

    private final Cluster cluster;

    DiskHarm(Cluster cluster) {
        this.cluster = cluster;
    }

    /** The machines fail alike, as they would if all ran out of file descriptors or shared a storage network. */
    String failCalls(List<Machine> machines) {
        int percent = cluster.pick(List.of(1, 10, 50, 100, 100));
        DiskOperation[] operations = switch (cluster.random.nextInt(4)) {
            case 0 -> DiskOperation.values();
            case 1 -> new DiskOperation[] {DiskOperation.OPEN, DiskOperation.LIST};
            default ->
                Stream.generate(() -> cluster.pick(List.of(DiskOperation.values())))
                        .limit(2)
                        .toArray(DiskOperation[]::new);
        };
        machines.forEach(machine -> machine.disk().fail(percent, operations));
        return percent + "% of " + List.of(operations) + " fail on " + names(machines);
    }

    String slowSyncs(List<Machine> machines) {
        if (cluster.oneIn(2)) {
            long millis = cluster.pick(List.of(300L, 2_000L, 8_000L));
            machines.forEach(machine -> machine.disk().slowSyncs(millis));
            return "syncs take up to " + millis + " ms on " + names(machines);
        }
        return slowFileSyncs(machines, cluster.pick(List.of(3_000L, 20_000L)));
    }

    String slowFileSyncs(List<Machine> machines, long millis) {
        machines.forEach(machine -> machine.disk().slowFileSyncs(millis));
        return "syncs of files take up to " + millis + " ms on " + names(machines);
    }

    String heal(List<Machine> machines) {
        machines.forEach(machine -> machine.disk().heal());
        return "the disks of " + names(machines) + " work again";
    }

    /** The process runs on, and is not told. */
    String damage(Machine machine) {
        List<String> files = machine.disk().files();
        return switch (files.isEmpty() ? 0 : cluster.random.nextInt(8)) {
            case 0 -> {
                machine.disk().damageLedgers();
                yield "ledger entries on " + machine.name() + " are damaged";
            }
            case 1 -> {
                String path = cluster.pick(files);
                machine.disk().delete(path);
                yield path + " vanishes from " + machine.name();
            }
            case 2 -> {
                machine.disk().damageFiles();
                yield "some files on " + machine.name() + " are damaged";
            }
            case 3 -> {
                String path = cluster.pick(files);
                int offset = cluster.random.nextInt(1 + machine.disk().read(path).length);
                machine.disk().spoilSector(path, offset);
                yield "byte " + offset + " of " + path + " on " + machine.name() + " cannot be read";
            }
            case 4 -> overwrite(machine, cluster.pick(files));
            case 5 -> {
                String from = cluster.pick(files);
                String to = cluster.pick(files);
                machine.disk().write(to, machine.disk().read(from));
                yield from + " is copied over " + to + " on " + machine.name();
            }
            default -> flipBits(machine);
        };
    }

    /** Fills a stretch with zeros, or with bytes from elsewhere in the file, as a misdirected write would. */
    private String overwrite(Machine machine, String path) {
        byte[] bytes = machine.disk().read(path);
        int length = cluster.random.nextInt(Math.min(bytes.length, SECTOR_BYTES) + 1);
        int from = cluster.random.nextInt(bytes.length - length + 1);
        int to = cluster.random.nextInt(bytes.length - length + 1);
        System.arraycopy(cluster.oneIn(2) ? bytes : new byte[bytes.length], from, bytes, to, length);
        machine.disk().write(path, bytes);
        return length + " bytes at " + to + " of " + path + " on " + machine.name() + " are overwritten";
    }

    Map<String, byte[]> copyFiles(Machine machine) {
        Map<String, byte[]> files = new TreeMap<>();
        machine.disk().files().forEach(path -> files.put(path, machine.disk().read(path)));
        return files;
    }

    /** Copies all or some of the old files over the present ones, and deletes nothing, as a careless restore would. */
    String mixIn(Machine machine, Map<String, byte[]> oldFiles) {
        boolean all = cluster.oneIn(2);
        List<String> paths =
                oldFiles.keySet().stream().filter(_ -> all || cluster.oneIn(2)).toList();
        oldFiles.forEach((path, bytes) -> {
            if (paths.contains(path)) {
                machine.disk().write(path, bytes);
            }
        });
        return machine.name() + " gets old versions of " + paths;
    }

    Map<String, Integer> sizes(Machine machine) {
        Map<String, Integer> sizes = new TreeMap<>();
        machine.disk().files().forEach(path -> sizes.put(path, machine.disk().read(path).length));
        return sizes;
    }

    /** Flips one bit in every file. */
    String flipBits(Machine machine) {
        return flipBits(machine, Map.of(), sizes(machine), 1);
    }

    /** Flips bits in every file, among the bytes that it gained between two calls of {@link #sizes}. */
    String flipBits(Machine machine, Map<String, Integer> before, Map<String, Integer> after, int bitsPerFile) {
        Map<String, List<Integer>> flipped = new TreeMap<>();
        sizes(machine).forEach((path, size) -> {
            int from = before.getOrDefault(path, 0);
            int to = Math.min(size, after.getOrDefault(path, 0));
            if (from < to) {
                flipped.put(
                        path,
                        cluster.random
                                .ints(bitsPerFile, from, to)
                                .map(offset -> pastPadding(path, offset, to))
                                .sorted()
                                .boxed()
                                .toList());
            }
        });
        flipped.forEach(
                (path, offsets) -> offsets.forEach(offset -> machine.disk().flipBit(path, offset)));
        return "bits flip on " + machine.name() + " at " + flipped;
    }

    /** Zeros fill the block behind some files' labels, and a flip among them would harm nothing. */
    private static int pastPadding(String path, int offset, int end) {
        boolean isPadding = Disk.holdsBlocks(path) && offset >= SECTOR_BYTES && offset < Disk.BLOCK_BYTES;
        return isPadding && offset + Disk.BLOCK_BYTES < end ? offset + Disk.BLOCK_BYTES : offset;
    }

    static List<String> names(List<Machine> machines) {
        return machines.stream().map(Machine::name).toList();
    }
}
