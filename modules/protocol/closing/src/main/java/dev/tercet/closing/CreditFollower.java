package dev.tercet.closing;

import dev.tercet.feed.Bulk;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.Tuning;
import java.util.function.BooleanSupplier;

/** Copies credits from the part's other replicas, so that the tallies still find them if the leader dies. */
record CreditFollower(Surroundings node, Part part, Scope scope, CreditLog credits) {
    void run(BooleanSupplier goOn) {
        while (goOn.getAsBoolean()) {
            try {
                copy(goOn);
            } catch (TercetException e) {
                if (e.code() != ErrorCode.TRIMMED && e.code() != ErrorCode.NOT_READY) {
                    throw e;
                }
                // The source has gone, or has heard of a newer floor. This node soon will too, and then skips to it.
                node.platform().scheduler().sleep(node.platform().tuning().deadlines().pollMillis);
            }
        }
    }

    private void copy(BooleanSupplier goOn) {
        Tuning tuning = node.platform().tuning();
        credits.dropArchived();
        long cursor = credits.through();
        try (Merge merge = node.feeds().merge(scope, cursor)) {
            merge.addFromOtherReplicas(FeedId.credits(part), Sections.ALL);
            while (goOn.getAsBoolean()) {
                long beganMillis = node.platform().scheduler().monotonicMillis();
                Merge.Step step = merge.next(tuning.feed().chunkBytes, tuning.deadlines().pollMillis);
                Chunk chunk = new Chunk(
                        step.through(),
                        step.epochs().stream()
                                .map(epoch -> new Chunk.Item(
                                        epoch.epoch(), epoch.payloads().getFirst()))
                                .toList());
                chunk.items().forEach(this::copyBulk);
                credits.append(cursor, chunk);
                cursor = chunk.through();
                node.copyThrottle().payIfFilling(part, chunk.through(), chunk.bytes(), beganMillis);
            }
        }
    }

    private void copyBulk(Chunk.Item item) {
        if (credits.bulk().has(item.epoch())
                || Bulk.Note.in(item.payload()).stream()
                        .noneMatch(note -> note.finder().equals(part))) {
            return;
        }
        Scheduler scheduler = node.platform().scheduler();
        int all = Bulk.Piece.END.bucket();
        try (Bulk.Reader pieces = node.feeds().bulk().open(new Bulk.Ask(part, item.epoch(), 0, all));
                BulkFiles.Draft draft = credits.bulk().draft(item.epoch())) {
            pieces.readBefore(all, piece -> {
                long beganMillis = scheduler.monotonicMillis();
                scheduler.offload(() -> draft.add(piece));
                node.copyThrottle().payIfFilling(part, item.epoch(), piece.rows().length, beganMillis);
            });
            draft.keep();
        }
    }
}
