package dev.tercet.store;

import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the running checksum of a replica's entries with those of the other replicas. Every rewrite checks a file
 * against that checksum, so this compares the files' content too, whenever they were written.
 *
 * <p>Followers copy from leaders, so a majority proves nothing. Both sides of a difference count as wrong.
 */
final class Comparer {
    private static final Logger LOG = LoggerFactory.getLogger(Comparer.class);
    /** A difference is forgotten after this many rounds without it, as when the other replica has been wiped. */
    private static final int REMEMBERED_ROUNDS = 3;

    private final Scheduler scheduler;
    private final Signal wasDoubted;
    private final StoreTuning tuning;
    private final OtherReplicas others;
    private final Part part;
    /** By the epochs that changed it. */
    private final TreeMap<Long, Long> checksums = new TreeMap<>();

    /** This replica's own, at an epoch for which some caller had another. */
    private Calls.@Nullable Checksum doubted;

    private long through;
    private long disagreesUntilMillis = Long.MIN_VALUE;

    Comparer(Platform platform, OtherReplicas others, Part part) {
        this.scheduler = platform.scheduler();
        this.wasDoubted = new Signal(scheduler);
        this.tuning = platform.tuning().store();
        this.others = others;
        this.part = part;
    }

    boolean disagrees() {
        return scheduler.monotonicMillis() < disagreesUntilMillis;
    }

    /** For shards that have just been loaded, whatever was noted before. */
    void restart(long epoch, long checksum) {
        checksums.clear();
        doubted = null;
        checksums.put(epoch, checksum);
        through = epoch;
    }

    /** No epoch between the last one noted and this one may have changed anything. */
    void note(long epoch, long checksum) {
        if (epoch > through) {
            through = epoch;
            if (checksums.lastEntry().getValue() != checksum) {
                checksums.put(epoch, checksum);
            }
            if (checksums.size() > tuning.rememberedChecksums) {
                checksums.pollFirstEntry();
            }
        }
    }

    /** An error stays in a running checksum, so it is enough that the replica that is behind asks the one that is ahead. */
    void run() {
        while (true) {
            wasDoubted.await(() -> doubted != null && !disagrees(), tuning.compareMillis);
            Calls.Checksum toConfirm = doubted;
            doubted = null;
            for (String node : others.nodes()) {
                if (toConfirm != null) {
                    compare(node, toConfirm);
                }
                if (!checksums.isEmpty()) {
                    compare(
                            node,
                            new Calls.Checksum(
                                    part, through, checksums.lastEntry().getValue()));
                }
            }
        }
    }

    private void compare(String node, Calls.Checksum own) {
        if (others.ask(node, Calls.COMPARE, own).orElse(false)) {
            noteDifference("its entries at epoch " + own.epoch() + " differ from those on " + node);
        }
    }

    /**
     * False also if this replica cannot tell. The caller may be a replica no more, as at a retired site that has counted
     * batches which were then given up. So a difference counts here only once a present replica has confirmed it.
     */
    boolean differsFrom(Calls.Checksum other) {
        Map.Entry<Long, Long> own = other.epoch() <= through ? checksums.floorEntry(other.epoch()) : null;
        if (own != null && own.getValue() != other.checksum()) {
            doubted = new Calls.Checksum(part, other.epoch(), own.getValue());
            wasDoubted.fire();
            return true;
        }
        return false;
    }

    /** The first that it remembers from this epoch on, or else its newest. Null until its shards are loaded or summed. */
    Calls.@Nullable Checksum nearest(long epoch) {
        if (checksums.isEmpty()) {
            return null;
        }
        long known = Math.clamp(epoch, checksums.firstKey(), through);
        return new Calls.Checksum(part, known, checksums.floorEntry(known).getValue());
    }

    void noteDifference(String what) {
        if (!disagrees()) {
            LOG.error("The graph of {} gives no more answers: {}", part, what);
        }
        disagreesUntilMillis = scheduler.monotonicMillis() + REMEMBERED_ROUNDS * tuning.compareMillis;
    }
}
