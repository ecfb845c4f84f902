package dev.tercet.store;

import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Map;
import java.util.TreeMap;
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
    private final StoreTuning tuning;
    private final OtherReplicas others;
    private final Part part;
    /** By the epochs that changed it. */
    private final TreeMap<Long, Long> checksums = new TreeMap<>();

    private long through;
    private long disagreesUntilMillis = Long.MIN_VALUE;

    Comparer(Platform platform, OtherReplicas others, Part part) {
        this.scheduler = platform.scheduler();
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
            scheduler.sleep(tuning.compareMillis);
            for (String node : others.nodes()) {
                if (!checksums.isEmpty()) {
                    Calls.Checksum own = new Calls.Checksum(
                            part, through, checksums.lastEntry().getValue());
                    if (others.ask(node, Calls.COMPARE, own).orElse(false)) {
                        noteDifference("its entries at epoch " + own.epoch() + " differ from those on " + node);
                    }
                }
            }
        }
    }

    /** False also if this replica cannot tell. */
    boolean differsFrom(Calls.Checksum other) {
        Map.Entry<Long, Long> own = other.epoch() <= through ? checksums.floorEntry(other.epoch()) : null;
        boolean differs = own != null && own.getValue() != other.checksum();
        if (differs) {
            noteDifference("its entries at epoch " + other.epoch() + " differ from another replica's");
        }
        return differs;
    }

    void noteDifference(String what) {
        if (!disagrees()) {
            LOG.error("The graph of {} gives no more answers: {}", part, what);
        }
        disagreesUntilMillis = scheduler.monotonicMillis() + REMEMBERED_ROUNDS * tuning.compareMillis;
    }
}
