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
import java.util.function.LongSupplier;

/** Copies credits from the part's other replicas, so that the tallies still find them if the leader dies. */
record CreditFollower(Surroundings node, Part part, Scope scope, CreditLog credits, LongSupplier lastEpoch) {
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
        credits.dropThrough(node.state().progress().archived());
        try (Merge merge = node.feeds().merge(scope, credits.through())) {
            merge.addFromOtherReplicas(FeedId.credits(part), Sections.ALL);
            while (goOn.getAsBoolean()) {
                long last = lastEpoch.getAsLong();
                if (credits.through() >= last) {
                    node.platform().scheduler().sleep(tuning.closing().reconnectMillis);
                    continue;
                }
                long beganMillis = node.platform().scheduler().monotonicMillis();
                Merge.Step step = merge.next(tuning.feed().chunkBytes, tuning.deadlines().pollMillis, last);
                Chunk chunk = new Chunk(
                        step.through(),
                        step.epochs().stream()
                                .map(epoch -> new Chunk.Item(
                                        epoch.epoch(), epoch.payloads().getFirst()))
                                .toList());
                credits.append(chunk);
                node.copyThrottle().payIfFilling(part, chunk.through(), chunk.bytes(), beganMillis);
            }
        }
    }
}
