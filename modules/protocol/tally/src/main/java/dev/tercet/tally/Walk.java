package dev.tercet.tally;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Undoes one subscriber's changes, newest first, and notes its counts at each epoch that was asked for. */
final class Walk {
    private final int shard;
    private final int id;
    private final List<Long> epochs;
    private final boolean gross;
    private final Counts[] found;
    private Counts counts;
    private long changed;
    private int unsettled;
    private int steps;

    Walk(int shard, int id, Counts counts, long changed, List<Long> epochs, boolean gross) {
        this.gross = gross;
        this.shard = shard;
        this.id = id;
        this.counts = counts;
        this.changed = changed;
        this.epochs = epochs;
        found = new Counts[epochs.size()];
        unsettled = epochs.size();
    }

    Walk copy() {
        Walk copy = new Walk(shard, id, counts, changed, epochs, gross);
        System.arraycopy(found, 0, copy.found, 0, found.length);
        copy.unsettled = unsettled;
        copy.steps = steps;
        return copy;
    }

    int shard() {
        return shard;
    }

    /** No change that has yet to be undone is after this epoch. */
    long changed() {
        return changed;
    }

    int steps() {
        return steps;
    }

    /** The counts at one of the epochs, once no change after the first of them is left. */
    Counts at(int index) {
        return index < unsettled ? counts : found[index];
    }

    /** Undoes the subscriber's change in this entry, if it has one. */
    void undo(Entry entry, @Nullable Block block) {
        steps++;
        int row = block == null ? -1 : block.find(id);
        if (block == null || row < 0) {
            changed = entry.previous();
            return;
        }
        while (unsettled > 0 && epochs.get(unsettled - 1) >= entry.epoch()) {
            found[--unsettled] = counts;
        }
        long triangles = gross ? block.closed(row) : block.triangles(row);
        counts = new Counts(counts.triangles() - triangles, counts.edges() - block.contacts(row));
        changed = entry.epoch() - block.back(row);
        if (block.back(row) == 0) {
            end();
        }
    }

    /** No earlier change matters. */
    void end() {
        changed = Long.MIN_VALUE;
    }
}
