package dev.tercet.slice;

import dev.tercet.feed.EpochLog;
import dev.tercet.feed.Gap;
import dev.tercet.feed.LogRepair;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Scrubber;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scrubs a slice's first-seen log, and repairs whatever the scrubber or a reader finds. The slice runs on meanwhile. */
final class LogKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LogKeeper.class);

    private final Slice slice;
    private final String folder;
    private final EpochLog log;
    private final LogRepair repair;
    private final Patches patches;
    private String obstacle = "";

    LogKeeper(Slice slice, String folder, EpochLog log, LogRepair repair) {
        this.slice = slice;
        this.folder = folder;
        this.log = log;
        this.repair = repair;
        this.patches = new Patches(slice);
    }

    /** Repair has a task of its own, since a reader must not wait for a scrub that takes hours. */
    void start(Scope scope) {
        Scrubber.Item item = slice.membership().scrubber().register(scope, folder, this::scrub);
        scope.spawn("repair", () -> keepRepairing(item));
    }

    private void keepRepairing(Scrubber.Item item) {
        String logged = "";
        while (true) {
            repair.awaitGaps();
            String damage = describeGaps();
            item.damaged(damage);
            if (!damage.equals(logged)) {
                LOG.error("{}: {}", folder, damage);
                logged = damage;
            }
            try {
                List<Gap> tried = log.gaps();
                repair.fillGaps(patches::find);
                obstacle = log.gaps().stream().anyMatch(tried::contains) ? "; no replica within reach has them" : "";
            } catch (TercetException e) {
                obstacle = "; the repair failed: " + e.getMessage();
            }
            slice.scheduler().sleep(slice.tuning().repairRetryMillis);
        }
    }

    private void scrub(LongConsumer throttle) {
        List<String> setAside = repair.setAside();
        // The log may have lost its last files, so it must also reach what the lanes no longer hold.
        long needed = Math.max(
                repair.lastEpochOf(setAside),
                slice.membership().state().progress().archived());
        log.verify(throttle);
        if (!log.gaps().isEmpty()) {
            repair.awaitRepair(slice.tuning().rescrubMillis);
            throw new TercetException(ErrorCode.CORRUPT, describeGaps());
        }
        if (!setAside.isEmpty() && log.durable() >= needed && slice.archives().isVerifiedElsewhere(needed)) {
            repair.delete(setAside);
        }
    }

    private String describeGaps() {
        List<Gap> gaps = log.gaps();
        if (gaps.isEmpty()) {
            return "it was damaged, has been repaired, and is being read back";
        }
        return "records are damaged after epoch %d through %d (gaps: %d)%s"
                .formatted(gaps.getFirst().after(), gaps.getLast().through(), gaps.size(), obstacle);
    }
}
