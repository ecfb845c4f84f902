package dev.tercet.store;

import dev.tercet.graph.DateSample;
import dev.tercet.graph.Shard;
import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Wire;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares dates with the other replicas. The running checksum leaves them out, because they fade. So all replicas that
 * have their shards in memory take the same {@link DateSample} at the same epochs.
 */
final class DateComparer {
    private static final Logger LOG = LoggerFactory.getLogger(DateComparer.class);
    private static final int REMEMBERED_SAMPLES = 16;

    /** Keeps the sample that has differed, since a restart could not take it again. */
    private static final String FILE = "disputed-dates";

    private final Replica replica;
    private final Stores node;
    private final long periodEpochs;
    private final TreeMap<Long, Calls.Checksum> samples = new TreeMap<>();

    private long through;
    /** A sample that has differed. It is compared from then on, since the next ones are of other stretches. */
    private Calls.@Nullable Checksum disputed;

    /** This replica's own, at an epoch for which some caller had another. */
    private Calls.@Nullable Checksum doubted;

    DateComparer(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.periodEpochs = Math.ceilDiv(node.tuning.dateSampleMillis, replica.shape.epochMs());
    }

    /** For shards that have just been loaded. */
    void restart(long epoch) {
        samples.clear();
        doubted = null;
        through = epoch;
    }

    /** Needs the lock of the shards, which have been as they are from the end of one epoch to the end of the other. */
    void note(long from, long to) {
        long epoch = to - Math.floorMod(to, periodEpochs);
        // An epoch that is computed again is left out, since the files may be far ahead of it.
        boolean isDue = epoch >= from && epoch > through;
        through = Math.max(through, to);
        if (!isDue || node.membership.state().record().format() < Calls.NEWER_CALLS_FORMAT) {
            return;
        }
        PartShape shape = replica.shape;
        List<Integer> numbers = shape.shards();
        Shard shard = replica.shards.shard(numbers.get(Math.floorMod(epoch / periodEpochs, numbers.size())));
        if (shard.file().identity().epoch() > epoch) {
            // A file that was copied from a replica further on may have faded more than an answer at this epoch would.
            return;
        }
        Dates shown = Dates.shownAt(epoch * shape.epochMs());
        long checksum =
                node.platform.scheduler().offload(() -> DateSample.of(shard, Numbers.hash(epoch, shape.hash()), shown));
        samples.put(epoch, new Calls.Checksum(shape.part(), epoch, checksum));
        if (samples.size() > REMEMBERED_SAMPLES) {
            samples.pollFirstEntry();
        }
    }

    void run() {
        while (true) {
            node.platform.scheduler().sleep(node.tuning.compareMillis);
            if (disputed == null && node.membership.state().progress().disputed()) {
                disputed = readDisputed();
            }
            Calls.Checksum toConfirm = doubted;
            doubted = null;
            for (String other : replica.others.nodes()) {
                if (toConfirm != null) {
                    compare(other, toConfirm);
                }
                if (disputed != null) {
                    compare(other, disputed);
                }
                if (!samples.isEmpty()) {
                    compare(other, samples.lastEntry().getValue());
                }
            }
        }
    }

    private void compare(String other, Calls.Checksum own) {
        if (replica.others.ask(other, Calls.COMPARE_DATES, own).orElse(false)) {
            dispute(own, other);
        }
    }

    /** False also if this replica cannot tell. As in {@link Comparer}, a difference counts once a present replica confirms it. */
    boolean differsFrom(Calls.Checksum other) {
        Calls.Checksum own =
                disputed != null && disputed.epoch() == other.epoch() ? disputed : samples.get(other.epoch());
        if (own == null || own.equals(other)) {
            return false;
        }
        doubted = own;
        return true;
    }

    /** The sample that has differed, also before a restart. */
    Calls.@Nullable Checksum disputed() {
        return disputed != null ? disputed : readDisputed();
    }

    private void dispute(Calls.Checksum own, String other) {
        // Both sides end up with the earliest, which each then keeps.
        boolean isNew = disputed == null || own.epoch() < disputed.epoch() || !replica.comparer.disagrees();
        replica.comparer.noteDifference("its dates at epoch " + own.epoch() + " differ from those on " + other);
        if (isNew) {
            disputed = own;
            saveDisputed(own);
        }
    }

    private void saveDisputed(Calls.Checksum own) {
        try {
            node.platform.scheduler().offload(() -> node.platform.disk().replace(path(), Wire.encode(own)));
        } catch (TercetException e) {
            LOG.warn("Could not save {}: {}", path(), e.getMessage());
        }
    }

    private Calls.@Nullable Checksum readDisputed() {
        Disk disk = node.platform.disk();
        try {
            byte[] bytes = node.platform
                    .scheduler()
                    .offload(() -> disk.list(replica.folder).contains(FILE) ? disk.readAll(path()) : new byte[0]);
            return bytes.length == 0 ? null : Wire.decode(bytes, Calls.Checksum.class);
        } catch (TercetException e) {
            LOG.warn("Could not read {}: {}", path(), e.getMessage());
            return null;
        }
    }

    private String path() {
        return replica.folder + "/" + FILE;
    }
}
