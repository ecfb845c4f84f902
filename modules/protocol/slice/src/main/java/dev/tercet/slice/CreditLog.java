package dev.tercet.slice;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.EpochBuffer;
import dev.tercet.feed.EpochLog;
import dev.tercet.feed.FeedSource;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A slice's credits, until the tallies have them. They are normally in memory. While a site is away no tally can move,
 * so they pile up on disk, and the slice goes on counting. The files are scratch: a restart makes the credits anew.
 */
final class CreditLog implements FeedSource {
    private static final Logger LOG = LoggerFactory.getLogger(CreditLog.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Disk disk;
    private final Membership membership;
    private final SliceTuning tuning;
    private final int generation;
    private final String folder;
    private final Runnable onDamage;
    private final EpochBuffer recent;
    private final TreeMap<Long, Long> spilledBytesByEpoch = new TreeMap<>();
    private @Nullable EpochLog spilled;

    /** The files have every epoch after this one, up to their end. */
    private long spilledAfter;

    CreditLog(Platform platform, Membership membership, int generation, String folder, Runnable onDamage) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.membership = membership;
        this.tuning = platform.tuning().slice();
        this.generation = generation;
        this.folder = folder;
        this.onDamage = onDamage;
        this.recent = new EpochBuffer(platform, membership.state().record().firstEpoch());
    }

    /** Must come before the first append. */
    void deleteOldFiles() {
        scheduler.offload(() -> disk.delete(folder));
    }

    long through() {
        return recent.through();
    }

    void append(Chunk chunk) {
        recent.append(chunk);
    }

    /** Lets the epochs through this one go. It may lie beyond the end. */
    void dropThrough(long epoch) {
        recent.dropThrough(epoch);
        if (spilled != null) {
            spilledBytesByEpoch.headMap(epoch, true).clear();
            spilled.trim(epoch);
        }
    }

    /** Returns whether another step's credits may be appended. */
    boolean makeRoom() {
        long tallied = membership.state().progress().talliedThrough(generation);
        recent.shrink(tuning.creditMemoryBytes, tallied);
        boolean haveWaited = through() - Math.max(tallied, recent.start())
                > membership.state().record().epochs(tuning.creditMemoryMillis);
        if (recent.bytes() > (haveWaited ? 0 : tuning.creditMemoryBytes) && maySpill()) {
            spill();
        }
        return recent.bytes() <= tuning.creditMemoryBytes;
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        if (after >= recent.start()) {
            try {
                return recent.read(after, tags, referencesFor);
            } catch (TercetException leftMemoryMeanwhile) {
                return Chunk.empty(after);
            }
        }
        if (spilled == null || after < spilledAfter || after >= spilled.through()) {
            throw new TercetException(ErrorCode.TRIMMED, "the credits after epoch " + after + " are gone");
        }
        try {
            return spilled.read(after, platform.tuning().feed().chunkBytes).select(tags);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TRIMMED) {
                LOG.error("Counting again what {} held: {}", folder, e.getMessage());
                onDamage.run();
            }
            throw e;
        }
    }

    /** Running ahead only saves time. So it leaves a recount the processors, and the lanes most of the disk. */
    private boolean maySpill() {
        ClusterRecord record = membership.state().record();
        long bytes = spilledBytesByEpoch.values().stream().reduce(recent.bytes(), Long::sum);
        return record.generations().size() == 1
                && bytes <= record.settings().backlogMb() << 20
                && scheduler.offload(disk::freeBytes) > 2 * bytes + tuning.spareDiskBytes;
    }

    private void spill() {
        try {
            if (spilled == null) {
                spilledAfter = recent.start();
                spilled = new EpochLog(platform, folder, spilledAfter);
            } else if (spilled.through() < recent.start()) {
                spilledAfter = recent.start();
            }
            while (recent.start() < through()) {
                Chunk chunk = recent.read(recent.start(), Sections.ALL, NO_SITE);
                spilled.append(chunk);
                recent.dropThrough(chunk.through());
                spilledBytesByEpoch.put(chunk.through(), chunk.bytes());
            }
        } catch (TercetException e) {
            if (e.code() != ErrorCode.DISK_FULL) {
                throw e;
            }
        }
    }
}
