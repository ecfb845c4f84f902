package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a log over from a writer that is well, and goes on until the last moment. To the log this is an ordinary move to a
 * new ledger, in which the writer changes too (journal/lane-handover.md).
 *
 * <p>The successor reserves its ledger, and lists it beside the present one under a new term. That stops the old writer
 * from moving, but not from appending. It then asks that writer to end its ledger, and opens its own from there.
 * Whatever fails on the way leaves a log in the middle of a move, which a {@link Takeover} can settle.
 */
final class Succession {
    /** The old writer saves its document now and then, and may come first. */
    private static final int MAX_CLAIMS = 3;

    private final Platform platform;
    private final Bookies bookies;
    private final Ledgers.Author old;

    /** @param old the log, and the term of its writer */
    Succession(Platform platform, Bookies bookies, Ledgers.Author old) {
        this.platform = platform;
        this.bookies = bookies;
        this.old = old;
    }

    /** Empty if it takes a {@link Takeover} after all. Fails with FENCED if another node has begun one. */
    Optional<Takeover.Result> run(ReplicatedLog.Predecessor predecessor) {
        CompletableFuture<Registry.Document> bookmark = platform.registry().read(Bookmark.key(old.log()));
        Draft draft = new Draft(platform, bookies, old, List.of());
        draft.reserve();
        Optional<Takeover.Result> taken = Optional.empty();
        try {
            Bookmark.Keeper keeper = new Bookmark.Keeper(
                    platform, old.log(), platform.scheduler().await(bookmark).version());
            taken = claim(draft)
                    .flatMap(catalog ->
                            predecessor.stop(catalog.term()).flatMap(ending -> follow(catalog, ending, draft, keeper)));
            return taken;
        } finally {
            if (taken.isEmpty()) {
                // It may be listed, so it is left for the next writer to delete.
                draft.writer().abandon();
            }
        }
    }

    private Optional<Catalog> claim(Draft draft) {
        for (int claims = 0; claims < MAX_CLAIMS; claims++) {
            Catalog catalog = new Catalog(platform, old.log(), old.term());
            if (catalog.storedTerm() != old.term()) {
                if (claims == 0) {
                    return Optional.empty();
                }
                throw new TercetException(ErrorCode.FENCED, old.log() + " has another writer");
            }
            if (catalog.open().size() == 1) {
                Segment present = catalog.open().getFirst();
                catalog.setOpen(List.of(present, present.next(draft.writer().id(), draft.copies())));
                try {
                    catalog.save();
                    return Optional.of(catalog);
                } catch (TercetException overtaken) {
                    // The next reading shows by whom.
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<Takeover.Result> follow(
            Catalog catalog, ReplicatedLog.Ending ending, Draft draft, Bookmark.Keeper keeper) {
        Segment present = catalog.open().getFirst();
        if (ending.ledger() != present.ledger()) {
            return Optional.empty();
        }
        Segment ended = present.endedAt(ending.last(), ending.mark(), ending.offsetBytes());
        Segment next = ended.next(draft.writer().id(), draft.copies());
        catalog.close(ended);
        catalog.setOpen(List.of(next));
        return Optional.of(new Takeover.Result(catalog, draft.writer(), next, keeper, Optional.of(ended)));
    }
}
