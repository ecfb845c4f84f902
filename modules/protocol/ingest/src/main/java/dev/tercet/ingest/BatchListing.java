package dev.tercet.ingest;

import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.Optional;

/** Lists the saved batches for a backup. Each lane has a page, and then each piece of the {@link InheritedBatches}. */
record BatchListing(Platform platform, Membership membership, InheritedBatches inherited) {
    record Question(LaneId lane, long epoch) {}

    private static final Rpc<Question, SavedBatches> LIST =
            new Rpc<>("lane-batches", Question.class, SavedBatches.class);

    /** Until then some nodes may not know the call. */
    private static final int FIRST_FORMAT = 10;

    /** A page may have some megabytes, and cross a narrow link. */
    private static final long TIMEOUT_MILLIS = 30_000;

    void serve(Leadership leadership) {
        membership
                .network()
                .serve(LIST, question -> leadership.lane(question.lane).savedThrough(question.epoch));
    }

    SavedBatches page(long stamp, int page) {
        ClusterRecord record = membership.state().record();
        List<LaneId> lanes = LaneId.all(record);
        int pages = record.format() < FIRST_FORMAT ? 0 : lanes.size() + inherited.pieces();
        if (page >= pages) {
            return SavedBatches.NONE;
        }
        if (page >= lanes.size()) {
            return new SavedBatches(List.of(inherited.piece(page - lanes.size())), null, page + 1 < pages);
        }
        Question question = new Question(lanes.get(page), record.settings().epochAt(stamp));
        SavedBatches own = ask(question)
                .orElseGet(() -> new SavedBatches(List.of(), question.lane.name(record.topology()), false));
        return new SavedBatches(own.pieces(), own.unlisted(), page + 1 < pages);
    }

    /** Tries for as long as a failover takes. */
    private Optional<SavedBatches> ask(Question question) {
        Scheduler scheduler = platform.scheduler();
        Deadline deadline = Deadline.after(scheduler, platform.tuning().ingest().replyMillis);
        while (true) {
            Optional<SavedBatches> reply = question.lane
                    .leader(membership.peers())
                    .map(node -> membership.crossSite().call(node, LIST, question, TIMEOUT_MILLIS))
                    .map(call -> scheduler.await(call.exceptionally(_ -> null)));
            if (reply.isPresent() || deadline.remainingMillis() == 0) {
                return reply;
            }
            scheduler.sleep(platform.tuning().deadlines().retryMillis);
        }
    }
}
