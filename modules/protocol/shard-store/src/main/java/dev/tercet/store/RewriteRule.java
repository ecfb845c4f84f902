package dev.tercet.store;

import dev.tercet.model.Numbers;
import dev.tercet.platform.tuning.StoreTuning;

/**
 * When a shard is due for a rewrite. The rule looks only at the log, so replicas choose the same epochs and get the
 * same bytes. A replica that had to rewrite early, for lack of memory, falls into step again at the next scheduled one.
 */
final class RewriteRule {
    private final StoreTuning tuning;
    private final long periodEpochs;
    private final long salt;

    RewriteRule(StoreTuning tuning, long periodEpochs, long salt) {
        this.tuning = tuning;
        this.periodEpochs = periodEpochs;
        this.salt = salt;
    }

    /** The shard's last scheduled rewrite at or before the epoch. Each shard has a phase of its own. */
    long lastScheduled(int shard, long epoch) {
        return epoch - Math.floorMod(epoch - (Numbers.hash(shard, salt) >>> 2), periodEpochs);
    }

    /**
     * Shards grow alike, so each has a threshold of its own. They range up to twice the least, so the first round of
     * rewrites ends just as the second begins.
     */
    boolean hasChangedEnough(int shard, long fileEntries, long changedEntries) {
        long small = Math.clamp(fileEntries / tuning.rewriteDivisor, tuning.leastRewriteEntries, tuning.replayEntries);
        long least = Math.max(small, fileEntries / tuning.largeRewriteDivisor);
        return changedEntries >= (long) (least * thresholdFactor(shard, salt));
    }

    /** A shard's threshold over the least, from 1 to 2. */
    static double thresholdFactor(int shard, long salt) {
        return 1 + (Numbers.hash(shard, ~salt) >>> 11) * 0x1p-53;
    }
}
