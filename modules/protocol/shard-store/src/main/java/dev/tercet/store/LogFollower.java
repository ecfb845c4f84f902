package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Merge;
import dev.tercet.feed.Patch;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the epochs that follow a replica's log from other replicas. They come as a feed. When that fails or is quiet, it
 * asks the replicas directly, in the background, and learns whether anybody still has the next epoch.
 */
final class LogFollower implements AutoCloseable {
    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final Scope scope;
    private @Nullable Merge merge;
    private @Nullable CompletableFuture<Patch> search;
    private long cursor;
    private long searchAtMillis;

    LogFollower(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.scope = replica.scope.child();
        this.cursor = replica.log.through();
        this.searchAtMillis = scheduler.monotonicMillis() + node.tuning.quietMillis;
    }

    /**
     * The next epochs, or none after a short wait. If no replica has them any more, an empty patch that says after which
     * epoch the log can go on.
     */
    Patch next() {
        long beganMillis = scheduler.monotonicMillis();
        Patch patch = fromSearch().orElseGet(this::fromFeed);
        node.membership
                .copyThrottle()
                .payIfFilling(
                        replica.shape.part(),
                        patch.chunk().through(),
                        patch.chunk().bytes(),
                        beganMillis);
        if (patch.chunk().through() > cursor) {
            cursor = patch.chunk().through();
            searchAtMillis = scheduler.monotonicMillis() + node.tuning.quietMillis;
        } else if (search == null && scheduler.monotonicMillis() >= searchAtMillis) {
            startSearch();
        }
        return patch;
    }

    @Override
    public void close() {
        scope.close();
    }

    private Patch fromFeed() {
        Patch nothing = new Patch(cursor, Chunk.empty(cursor));
        if (merge == null && search != null) {
            scheduler.sleep(node.tuning.followLookMillis);
            return nothing;
        }
        if (merge == null) {
            merge = node.feeds.merge(scope, cursor).add(FeedId.changes(replica.shape.part()), Sections.ALL);
        }
        try {
            Merge.Step step = merge.next(Long.MAX_VALUE, node.tuning.followLookMillis);
            List<Chunk.Item> items = step.epochs().stream()
                    .map(epoch -> new Chunk.Item(epoch.epoch(), epoch.payloads().getFirst()))
                    .toList();
            return new Patch(cursor, new Chunk(step.through(), items));
        } catch (TercetException trimmed) {
            closeFeed();
            if (search == null) {
                startSearch();
            }
            return nothing;
        }
    }

    private Optional<Patch> fromSearch() {
        if (search == null || !search.isDone()) {
            return Optional.empty();
        }
        Patch found = scheduler.await(search);
        search = null;
        searchAtMillis = scheduler.monotonicMillis() + node.tuning.quietMillis;
        if (found.after() < cursor || found.equals(Patch.NONE)) {
            return Optional.empty();
        }
        closeFeed();
        return Optional.of(found);
    }

    private void startSearch() {
        long after = cursor;
        search = scope.async(() -> {
            Patch found = search(after);
            if (found.equals(Patch.NONE) && merge == null) {
                scheduler.sleep(node.tuning.retryMillis);
            }
            // A feed that has moved on meanwhile has proved the search wrong.
            return after == cursor ? found : Patch.NONE;
        });
    }

    private Patch search(long after) {
        Gap rest = new Gap(after, Long.MAX_VALUE);
        boolean anyIsAhead = node.membership.peers().graphs(replica.shape.part()).stream()
                .anyMatch(other -> other.report().logged() > after);
        if (!anyIsAhead) {
            // Epochs that were once durable may still be in a file that some replica has set aside.
            Patch salvaged = after < node.membership.state().progress().archived() ? replica.patch(rest) : Patch.NONE;
            return salvaged.fits(rest) ? salvaged : Patch.NONE;
        }
        if (after >= node.membership.state().progress().archived() && replica.others.isBeingComputedHere(after + 1)) {
            // Fetching it would cost the link changes that this site is about to make, just when it is overloaded.
            return Patch.NONE;
        }
        Patch patch = replica.others.patch(rest);
        if (patch.fits(rest)) {
            return patch;
        }
        if (replica.isSound() && after >= node.membership.state().progress().archived()) {
            // The lanes still have these epochs. Until a copy of the files ended, their source would be the last copy.
            return Patch.NONE;
        }
        // A complete replica has a file of every shard within its log, so its start is a good place to go on from.
        List<Inventory> later = replica.others.survey().stream()
                .filter(other -> other.start() > after)
                .toList();
        return later.stream()
                .filter(Inventory::isComplete)
                .findFirst()
                .or(() -> later.stream().min(Comparator.comparingLong(Inventory::start)))
                .map(other -> Patch.askAgainAfter(other.start()))
                .orElse(Patch.NONE);
    }

    private void closeFeed() {
        if (merge != null) {
            merge.close();
            merge = null;
        }
    }
}
