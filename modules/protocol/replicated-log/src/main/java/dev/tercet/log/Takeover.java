package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node a log's writer, in five round trips: read the document; claim it and fence its open ledgers; read
 * their tails; copy the tail to a new ledger, which was created meanwhile; list that ledger.
 *
 * <p>Fencing stops the old writer's appends, and the claim stops it from moving to a ledger that is not fenced. Listing
 * the new ledger would fail after such a move in any case, so the claim only ensures that the takeover ends.
 *
 * <p>A node that knows the old writer's term therefore tries a <i>shortcut</i> first. It creates the ledger while it reads
 * the document, and leaves the claim out if the old writer seems dead and a bookie nearby vouches for the end.
 * That asks the registry only twice in a row.
 */
final class Takeover {
    /** @param ended after a {@link Succession}: the segment before, whose end is neither in the new ledger nor saved yet */
    record Result(
            Catalog catalog,
            Ledgers.Writer writer,
            Segment segment,
            Bookmark.Keeper bookmark,
            Optional<Segment> ended) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Bookies bookies;
    private final ReplicatedLog.Observer observer;
    private final Function<ReplicatedLog.End, Optional<Loss>> checkEnd;
    private @Nullable Draft unlisted;

    /** The new ledger, while the shortcut is being tried. */
    private @Nullable CompletableFuture<Draft> early;

    Takeover(
            Platform platform,
            Bookies bookies,
            ReplicatedLog.Observer observer,
            Function<ReplicatedLog.End, Optional<Loss>> checkEnd) {
        this.checkEnd = checkEnd;
        this.observer = observer;
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.bookies = bookies;
    }

    /** Retries if the old writer won the compare-and-set, as it may while it moves to a new ledger. Gives up if the term has changed, because another node is then taking over. */
    Result run(Scope parent, String key) {
        try (Scope scope = parent.child()) {
            CompletableFuture<Registry.Document> bookmark = platform.registry().read(Bookmark.key(key));
            // A writer deletes only the unlisted ledgers of earlier terms, so the old one spares this, and the next
            // does not.
            Ledgers.Author old = new Ledgers.Author(key, observer.lastTerm());
            early = old.term() > 0 ? startDraft(scope, old, List.of()) : null;
            Catalog catalog = new Catalog(platform, key, old.term());
            if (catalog.storedTerm() > old.term()) {
                leaveShortcut();
            }
            while (true) {
                try {
                    return attempt(parent, catalog, scheduler.await(bookmark), early == null ? catalog.author() : old);
                } catch (TercetException failure) {
                    if (failure.code() != ErrorCode.FENCED) {
                        throw failure;
                    }
                    long term = catalog.storedTerm();
                    catalog = new Catalog(platform, key, old.term());
                    if (catalog.storedTerm() != term) {
                        throw failure;
                    }
                    leaveShortcut();
                }
            }
        } finally {
            discardDraft();
        }
    }

    private Result attempt(Scope parent, Catalog catalog, Registry.Document bookmark, Ledgers.Author author) {
        String key = author.log();
        try (Scope scope = parent.child()) {
            CompletableFuture<Draft> draft = early != null ? early : startDraft(scope, author, oldWriters(catalog));
            List<Tail> tails = catalog.open().stream()
                    .map(open -> new Tail(platform, scope, bookies, open, Bookmark.of(bookmark), catalog.areBegun()))
                    .toList();
            if (early == null
                    || tails.size() != 1
                    || !oldWriters(catalog).stream().allMatch(bookies::isDown)
                    || !tails.getFirst().isVouchedForPromptly()) {
                catalog.save();
            }
            observer.searches(() -> FoundSoFar.by(tails, platform, bookies, key));
            Tail.End end = settle(catalog, tails);
            // A loss is saved with the new ledger, whose nodes the next takeover would otherwise blame for it.
            checkEnd.apply(describe(end, catalog, tails)).ifPresent(loss -> {
                catalog.note(loss);
                catalog.excuseThrough(loss.through());
            });
            Futures.succeeds(scheduler, draft, Scheduler.FOREVER);
            Segment segment = copy(end, author, oldWriters(catalog));
            Ledgers.Writer writer = Objects.requireNonNull(unlisted).writer();
            catalog.setOpen(List.of(end.confirmed().next(segment.ledger(), segment.copies())));
            unlisted = null;
            try {
                catalog.save();
            } catch (TercetException | Cancelled failure) {
                writer.abandon();
                throw failure;
            }
            return new Result(
                    catalog, writer, segment, new Bookmark.Keeper(platform, key, bookmark.version()), Optional.empty());
        } finally {
            discardDraft();
        }
    }

    /** Closes the open segments in the catalog. Only the last one that was used has a tail. */
    private Tail.End settle(Catalog catalog, List<Tail> tails) {
        List<Segment> open = catalog.open();
        for (int index = open.size() - 1; index >= 0; index--) {
            Tail.End end = tails.get(index).awaitEnd(observer::waitsFor);
            if (end == null) {
                catalog.discard(open.get(index).ledger());
                continue;
            }
            if (index > 0) {
                catalog.close(open.get(index - 1).endedBy(tails.get(index).awaitOpening()));
            }
            catalog.close(end.confirmed());
            return end;
        }
        return new Tail.End(open.isEmpty() ? Segment.ORIGIN : open.getFirst(), List.of());
    }

    private static ReplicatedLog.End describe(Tail.End end, Catalog catalog, List<Tail> tails) {
        List<Segment> vanished =
                tails.stream().filter(Tail::hasVanished).map(Tail::segment).toList();
        return new ReplicatedLog.End(
                Math.max(end.mark(), catalog.excusedMark()),
                nodesOf(vanished.isEmpty() ? catalog.open() : vanished),
                !vanished.isEmpty(),
                tails.stream().noneMatch(Tail::isInDoubt),
                tails.stream()
                        .flatMap(tail -> tail.spoiltCopies().stream())
                        .distinct()
                        .toList());
    }

    private static List<String> nodesOf(List<Segment> segments) {
        return segments.stream()
                .flatMap(segment -> segment.nodes().stream())
                .distinct()
                .toList();
    }

    private Segment copy(Tail.End end, Ledgers.Author author, List<String> suspects) {
        while (true) {
            try {
                if (unlisted == null) {
                    unlisted = new Draft(platform, bookies, author, suspects);
                }
                Segment segment = end.confirmed().next(unlisted.writer().id(), unlisted.copies());
                unlisted.append(Entry.opening(end.confirmed()));
                for (Entry entry : end.rest()) {
                    unlisted.append(entry);
                    segment = segment.through(segment.last() + 1, entry);
                }
                unlisted.awaitConfirmed();
                return segment;
            } catch (TercetException failed) {
                discardDraft();
                scheduler.sleep(platform.tuning().deadlines().retryMillis);
            }
        }
    }

    /** The old writer's node has probably died. If not, the log soon moves to give it the spare. */
    private static List<String> oldWriters(Catalog catalog) {
        return catalog.open().stream().map(open -> open.nodes().getFirst()).toList();
    }

    private CompletableFuture<Draft> startDraft(Scope scope, Ledgers.Author author, List<String> suspects) {
        return scope.async(() -> unlisted = new Draft(platform, bookies, author, suspects));
    }

    private void leaveShortcut() {
        if (early != null) {
            Futures.succeeds(scheduler, early, Scheduler.FOREVER);
            discardDraft();
            early = null;
        }
    }

    private void discardDraft() {
        if (unlisted != null) {
            unlisted.discard();
            unlisted = null;
        }
    }
}
