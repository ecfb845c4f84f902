package dev.tercet.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of the list of named batches that a cluster has saved. A backup keeps it, so that a restored cluster does not
 * deny them.
 *
 * @param unlisted the name of a lane whose batches should be on this page, but which could not list them all
 * @param more whether another page follows
 */
public record SavedBatches(List<Piece> pieces, @Nullable String unlisted, boolean more) {
    public static final SavedBatches NONE = new SavedBatches(List.of(), null, false);

    /** @param lanes how many its site had, which decided the lane of each batch */
    public record Origin(String site, int lane, int lanes) {
        /** See {@link Piece#UNLISTED}. No site has an empty name. */
        public boolean standsForUnlisted() {
            return site.isEmpty();
        }
    }

    /** @param runs hashes of producers' names, each with a range of sequences */
    public record Piece(Origin origin, byte[] runs) {
        /** Says that the list is not whole. It is handed on from backup to backup like any other piece. */
        public static final Piece UNLISTED = new Piece(new Origin("", 0, 0), new byte[0]);
    }

    public SavedBatches {
        pieces = Objects.requireNonNullElse(pieces, List.of());
    }
}
