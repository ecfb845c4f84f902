package dev.tercet.store;

import dev.tercet.graph.Shard;
import org.jspecify.annotations.Nullable;

/** A shard in memory, and where it stands. Only {@link LoadedShards} changes it, under its lock. */
final class LoadedShard {
    static final long NOT_FROZEN = -1;

    final int number;
    final Shard shard;
    StoredFile file;
    /** After a long rewind, the shard reads this nameless file in place of its own, until its next rewrite. */
    @Nullable
    StoredFile spilled;
    /** It stands at the end of this epoch, apart from what is staged. After a rewind that may be before its file. */
    long epoch;

    long frozenAt = NOT_FROZEN;
    /** The entries that changed since the last freeze, up to {@link #countedThrough}. A rewind counts none twice. */
    long changedEntries;

    long countedThrough;
    /** Copies of the shard's own figures, which other tasks may read while it computes. */
    long deltaBytes;

    long indexBytes;
    /** It is to be rewritten as soon as possible, whatever the {@link RewriteRule} says. */
    boolean isWanted;

    /** Some changes did not fit it, so it is to be loaded again. */
    boolean isSuspect;

    boolean isBeingRewritten;
    boolean isDropped;

    LoadedShard(Shard shard, StoredFile file) {
        this.number = file.shard;
        this.shard = shard;
        this.file = file;
        this.epoch = file.epoch;
        this.countedThrough = file.epoch;
        measure();
    }

    boolean isFrozen() {
        return frozenAt != NOT_FROZEN;
    }

    boolean isBefore(long laterEpoch) {
        return !isDropped && epoch < laterEpoch;
    }

    boolean isRewound() {
        return epoch < file.epoch;
    }

    /** What is frozen before the shard's file must never take that file's place. */
    boolean isBeingSpilled() {
        return isFrozen() && frozenAt < file.epoch;
    }

    boolean readsSpilled(int handle) {
        return spilled != null && spilled.handle == handle;
    }

    /** Lets go of the spilled file, if there is one. */
    void setSpilled(@Nullable StoredFile next) {
        if (spilled != null) {
            spilled.users--;
        }
        spilled = next;
    }

    /** The most that merging it writes. A delta takes more bytes in memory than its entries will in the file. */
    long draftBytes() {
        return (spilled == null ? file : spilled).bytes() + deltaBytes;
    }

    boolean canFreeze() {
        return !isFrozen() && epoch > file.epoch;
    }

    void freeze(long atEpoch) {
        shard.freeze(atEpoch);
        frozenAt = atEpoch;
        changedEntries = 0;
        isWanted = false;
    }

    void measure() {
        deltaBytes = shard.deltaBytes();
        indexBytes = shard.indexBytes();
    }
}
