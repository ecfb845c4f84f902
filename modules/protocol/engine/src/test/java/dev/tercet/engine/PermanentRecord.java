package dev.tercet.engine;

import dev.tercet.cluster.HostedParts;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Part;
import dev.tercet.platform.Disk;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** One kind of file in which a machine keeps a part for good. It is all that the tests know about the layout of files. */
record PermanentRecord(Machine machine, Part part, Kind kind) {
    enum Kind {
        /** Only those of shard 0, so that damage to two replicas hits the same one. */
        SHARD_FILE(HostedParts.GRAPHS, "shards/0-\\d+"),
        CHANGE_LOG(HostedParts.GRAPHS, "changes/\\d+"),
        TALLY(HostedParts.TALLIES, ".*");

        final String role;
        final String pattern;

        Kind(String role, String pattern) {
            this.role = role;
            this.pattern = pattern;
        }
    }

    static List<String> allFiles(Machine machine, Part part) {
        return machine.disk().files().stream()
                .filter(path -> path.startsWith(HostedParts.folder(HostedParts.GRAPHS, part) + "/")
                        || path.startsWith(HostedParts.folder(HostedParts.TALLIES, part) + "/"))
                .toList();
    }

    static boolean isDraft(String path) {
        return path.matches(".*/shards/.*\\.new");
    }

    static boolean isChangeLog(String path) {
        return path.matches(".*/" + Kind.CHANGE_LOG.pattern);
    }

    private boolean includes(String path) {
        return path.matches(HostedParts.folder(kind.role, part) + "/" + kind.pattern);
    }

    List<String> files() {
        return machine.disk().files().stream().filter(this::includes).toList();
    }

    /** The largest one. */
    String mainFile() {
        return files().stream()
                .max(Comparator.comparingInt(path -> machine.disk().read(path).length))
                .orElseThrow();
    }

    long bytes() {
        return files().stream()
                .mapToLong(path -> machine.disk().read(path).length)
                .sum();
    }

    /** @param where from 0, the start of the main file, to 1, its end */
    void flipBit(double where) {
        String path = mainFile();
        int padded = Disk.holdsBlocks(path) ? Disk.BLOCK_BYTES : 0;
        machine.disk().flipBit(path, padded + (int) (where * (machine.disk().read(path).length - padded)));
    }

    /** Wide enough damage hits the same edges at every replica, although their files differ. */
    void erase(double from, double to) {
        String path = mainFile();
        byte[] bytes = machine.disk().read(path);
        Arrays.fill(bytes, (int) (from * bytes.length), (int) (to * bytes.length), (byte) 0);
        machine.disk().write(path, bytes);
    }
}
