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
    /** How many of those changes its saved layer stands for. */
    long savedEntries;
    /** Copies of the shard's own figures, which other tasks may read while it computes. */
    long deltaBytes;

    long looseBytes;
    long indexBytes;
    /** It is to be rewritten as soon as possible, whatever the {@link RewriteRule} says. */
    boolean isWanted;

    /** Some changes did not fit it, so it is to be loaded again. */
    boolean isSuspect;

    boolean wantsPacking;
    /** The next layer is also to be saved. */
    boolean wantsSaving;
    /** From the freeze for it until the shard has its new layer. The shard does not count as frozen meanwhile. */
    @Nullable
    Packing packing;

    /** It was loaded with a saved layer, which is the first thing to doubt if it does not fit the log. */
    boolean isFromLayer;
    /** A rewrite, a spill, a packing or a saving reads it without the lock. */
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

    /** It has changes that no rewrite is about to take, and is not going through epochs for a second time. */
    boolean canBePacked() {
        return canFreeze()
                && !isWanted
                && !isSuspect
                && spilled == null
                && epoch == countedThrough
                && changedEntries > 0;
    }

    long unsavedEntries() {
        return changedEntries - savedEntries;
    }

    /** Waits for the packing, if there is one, and gives the shard its layer. */
    void finishPacking() {
        if (packing != null) {
            shard.install(packing.finish());
            packing = null;
            measure();
        }
    }

    void close() {
        if (packing != null) {
            packing.close();
        }
        shard.close();
    }

    /** For a rewrite or a spill. It may be offloaded only while there is no packing. */
    void freeze(long atEpoch) {
        finishPacking();
        shard.freeze(atEpoch);
        frozenAt = atEpoch;
        changedEntries = 0;
        savedEntries = 0;
        isWanted = wantsPacking = wantsSaving = false;
    }

    void measure() {
        deltaBytes = shard.deltaBytes();
        looseBytes = shard.looseBytes();
        indexBytes = shard.indexBytes();
    }
}
