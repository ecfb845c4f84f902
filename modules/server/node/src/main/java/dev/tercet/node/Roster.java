package dev.tercet.node;

import dev.tercet.model.Crc;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.DiskError;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster, as its registry has committed them. A node's file says which nodes the operator wants, and
 * during a change those are not the ones that vote. On disk it is JSON, followed by its CRC.
 *
 * @param cluster as the labels of the node's files name it
 * @param version of a record of the cluster that had this topology
 */
record Roster(long cluster, int version, Topology topology) {
    static final String PATH = "nodes";

    /** @param boot the start of the node that has kept it up to date */
    private record Stored(int boot, @Nullable Roster roster) {}

    /**
     * Empty if it is missing or damaged, or if the node has since run a release that keeps none. The other nodes have theirs.
     */
    static Optional<Roster> load(Disk disk, int lastBoot) {
        byte[] stored;
        try {
            stored = disk.list("").contains(PATH) ? disk.readAll(PATH) : new byte[0];
        } catch (DiskError unreadable) {
            return Optional.empty();
        }
        byte[] json = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        return json.length > 0 && ByteBuffer.wrap(stored).getInt(json.length) == Crc.of(json)
                ? Optional.of(Json.read(json, Stored.class))
                        .filter(kept -> kept.boot >= lastBoot)
                        .map(Stored::roster)
                : Optional.empty();
    }

    void save(Disk disk, int boot) {
        byte[] json = Json.write(new Stored(boot, this));
        disk.replace(
                PATH,
                ByteBuffer.allocate(json.length + Integer.BYTES)
                        .put(json)
                        .putInt(Crc.of(json))
                        .array());
    }
}
