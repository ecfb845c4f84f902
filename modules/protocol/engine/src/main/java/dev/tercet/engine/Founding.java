package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Revocation;
import dev.tercet.ingest.InheritedBatches;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A cluster's first record. A node with an empty disk makes one up. A restore instead fills the disks first, and then
 * leaves on each a <i>proposal</i>: the record that those files belong to, followed by its CRC. Calls block on the disk.
 */
public final class Founding {
    private static final String PROPOSAL = "founding";
    private static final String BATCHES = "first-batches";
    private static final String ERASURES = "first-erasures";

    private Founding() {}

    /** @param firstEpoch 0 for a cluster that starts empty */
    public static ClusterRecord record(Topology topology, long seed, long firstEpoch) {
        return record(topology, seed, firstEpoch, List.of());
    }

    public static ClusterRecord record(Topology topology, long seed, long firstEpoch, List<Revocation> revocations) {
        return ClusterRecord.first(
                seed, 0, firstEpoch, topology, Planner.layout(topology, Traffic.expected(topology)), revocations);
    }

    public static Disk labelled(Disk disk, Scheduler scheduler, ClusterRecord record, String node) {
        return new LabelledDisk(disk, scheduler, new Counters(), owner(record, node));
    }

    /** Must come after all other files are durable. */
    public static void propose(Disk labelled, ClusterRecord record) {
        write(labelled, PROPOSAL, record);
    }

    /** Adds a piece of the backup's list of batches to the proposal. They are numbered from 0. */
    public static void inherit(Disk labelled, int number, SavedBatches.Piece piece) {
        write(labelled, BATCHES + "/" + number, piece);
    }

    /** The same for a page of its erasures. */
    public static void inherit(Disk labelled, int number, Privacy.OrderPage page) {
        write(labelled, ERASURES + "/" + number, page);
    }

    /** It must come before the record is in the registry, so that no look-up can do without them. It runs on a task. */
    static void publishLists(Platform platform, Disk labelled, ClusterRecord record) {
        Scheduler scheduler = platform.scheduler();
        new InheritedBatches(platform, record)
                .publish(
                        scheduler.offload(() -> labelled.list(BATCHES)).size(),
                        number -> scheduler.offload(
                                () -> read(labelled, BATCHES + "/" + number, SavedBatches.Piece.class)));
        new InheritedErasures(platform, record)
                .publish(
                        scheduler.offload(() -> labelled.list(ERASURES)).size(),
                        number -> scheduler.offload(
                                () -> read(labelled, ERASURES + "/" + number, Privacy.OrderPage.class)));
    }

    private static <T> T read(Disk labelled, String path, Class<T> type) {
        byte[] stored = labelled.readAll(path);
        byte[] json = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        if (json.length == 0 || ByteBuffer.wrap(stored).getInt(json.length) != Crc.of(json)) {
            throw new TercetException(ErrorCode.CONFLICT, "the file " + path + " is damaged; restore again");
        }
        return Json.read(json, type);
    }

    private static void write(Disk labelled, String path, Object content) {
        byte[] json = Json.write(content);
        labelled.replace(
                path,
                ByteBuffer.allocate(json.length + Integer.BYTES)
                        .put(json)
                        .putInt(Crc.of(json))
                        .array());
    }

    /** The proposed record, with the addresses that the nodes have by now. It keeps the format and rules of its files. */
    static Optional<ClusterRecord> proposal(Disk labelled, Topology configured) {
        if (!hasProposal(labelled)) {
            return Optional.empty();
        }
        ClusterRecord record = read(labelled, PROPOSAL, ClusterRecord.class);
        return Optional.of(record.and(record.topology().withAddressesOf(configured)));
    }

    /** Whether the folder was filled by a restore, and has not been in a cluster since. */
    static boolean hasProposal(Disk disk) {
        return disk.list("").contains(PROPOSAL);
    }

    /** Once the cluster exists, its files move on, and must never found it a second time. */
    static void withdraw(Disk labelled) {
        if (hasProposal(labelled)) {
            labelled.delete(PROPOSAL);
            for (String folder : List.of(BATCHES, ERASURES)) {
                labelled.list(folder).forEach(name -> labelled.delete(folder + "/" + name));
            }
        }
    }

    static Owner owner(ClusterRecord record, String node) {
        return new Owner(clusterOf(record), node);
    }

    /** The cluster is named by a hash, so that a label does not give its seed away. */
    static long clusterOf(ClusterRecord record) {
        return Numbers.hash(1, record.identity()) >>> 16;
    }
}
