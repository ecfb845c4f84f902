package dev.tercet.closing;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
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
                if (e.code() != ErrorCode.TRIMMED) {
                    throw e;
                }
                // The source has heard of a newer floor. This node soon will too, and then skips to it.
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
                credits.append(cursor, chunk);
                cursor = chunk.through();
                node.copyThrottle().payIfFilling(part, chunk.through(), chunk.bytes(), beganMillis);
            }
        }
    }
}
