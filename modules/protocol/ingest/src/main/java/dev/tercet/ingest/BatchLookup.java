package dev.tercet.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Tuning;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out what became of a batch, by asking the leader of its lane at whichever site that is. */
final class BatchLookup {
    record Question(LaneId lane, BatchId batch, long sequence) {}

    /**
     * @param stamp null if the batch is not saved
     * @param through the stamp of the lane's last confirmed seal at that moment
     * @param unlistedThrough null, unless the batch may be a forgotten one. It was then first sent by this stamp.
     */
    record Answer(
            @Nullable Long stamp,
            long through,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long unlistedThrough) {
        Ingest.Fate fate() {
            return stamp == null ? new Ingest.Unsaved(through) : new Ingest.Saved(stamp);
        }
    }

    /** An earlier release would take an answer with a doubt for a denial. */
    private static final int DOUBTS_FORMAT = 11;

    private static final Rpc<Question, Answer> STAMP_OF = new Rpc<>("lane-stamp-of", Question.class, Answer.class);

    private final Scheduler scheduler;
    private final Tuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls crossSite;
    private final Leadership leadership;
    private final InheritedBatches inherited;

    BatchLookup(
            Platform platform,
            ClusterState state,
            Peers peers,
            CrossSiteCalls crossSite,
            Leadership leadership,
            InheritedBatches inherited) {
        this.inherited = inherited;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning();
        this.state = state;
        this.peers = peers;
        this.crossSite = crossSite;
        this.leadership = leadership;
    }

    void serve(Network network) {
        network.serve(STAMP_OF, this::answer);
    }

    Ingest.Fate lookUp(String site, String producer, long sequence, long spentMillis) {
        Answer answer = ask(site, producer, sequence, spentMillis);
        if (answer.unlistedThrough != null) {
            throw forgotten();
        }
        return answer.fate();
    }

    Ingest.Finding find(String site, String producer, long sequence) {
        Answer answer = ask(site, producer, sequence, 0);
        LongStream own = Stream.ofNullable(answer.unlistedThrough).mapToLong(Long::longValue);
        return new Ingest.Finding(
                answer.fate(),
                LongStream.concat(own, unlistedThrough().stream()).max());
    }

    static TercetException forgotten() {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "its site cannot tell, because it may have forgotten this batch; a receipt is kept for two hours."
                        + " To be sure that it is saved, send it again");
    }

    private static TercetException restored() {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "this batch may be in the backup from which the cluster was restored, which has no receipts."
                        + " To be sure that it is saved, send it again");
    }

    private Answer ask(String site, String producer, long sequence, long spentMillis) {
        ClusterRecord record = state.record();
        BatchId batch = BatchId.of(producer, sequence);
        // The backup's cluster may have had a site that this one lacks.
        if (record.topology().sites().stream().noneMatch(some -> some.name().equals(site))
                && (inherited.areIncomplete() || inherited.mayInclude(site, batch, sequence, false))) {
            throw restored();
        }
        LaneId id = new LaneId(
                record.topology().site(site),
                BatchId.laneOf(producer, sequence, record.settings().lanesPerSite()));
        Deadline deadline = Deadline.after(scheduler, tuning.ingest().replyMillis - spentMillis);
        return ask(new Question(id, batch, sequence), deadline);
    }

    /** See {@link Ingest#unlistedThrough}. The first epoch ends up to one epoch before the backup's watermark. */
    OptionalLong unlistedThrough() {
        return inherited.areIncomplete() ? OptionalLong.of(restoredThrough()) : OptionalLong.empty();
    }

    private long restoredThrough() {
        return state.record().settings().stampOf(state.record().firstEpoch() + 1) - 1;
    }

    private Answer ask(Question question, Deadline deadline) {
        int site = question.lane.site();
        String trouble = "its lane has no leader";
        do {
            Optional<String> leader = question.lane.leader(peers).filter(_ -> mayAnswerFor(site));
            try {
                if (leader.isPresent()) {
                    return scheduler.await(
                            crossSite.call(leader.get(), STAMP_OF, question, deadline.remainingMillis()));
                }
            } catch (TercetException failure) {
                if (failure.code() == ErrorCode.HISTORY_GONE) {
                    throw failure;
                }
                trouble = failure.getMessage();
            }
            scheduler.sleep(tuning.deadlines().pollMillis);
        } while (deadline.remainingMillis() > 0 && mayAnswerFor(site));
        Topology topology = state.record().topology();
        throw new TercetException(
                isCutOffFrom(site) ? ErrorCode.SITE_UNREACHABLE : ErrorCode.NOT_READY,
                "site " + topology.siteName(site) + " cannot tell: "
                        + question.lane.whyStuck(peers, topology).orElse(trouble));
    }

    /** From the site itself, or from the majority without which its lane cannot be sure. */
    private boolean isCutOffFrom(int site) {
        return peers.isSettled()
                && (!mayAnswerFor(site)
                        || 2 * peers.missingSites().size()
                                >= state.record().sites()
                                        - state.record().retired().size());
    }

    /** The temporary leader of an absent site's lane does not answer for that site, unless the site is retired. */
    private boolean mayAnswerFor(int site) {
        return peers.isReachable(site) || state.record().isRetired(site);
    }

    /** After a retirement "not saved" must be final, so only the survivor that has fenced the lane may say it. */
    private Answer answer(Question question) {
        Deadline deadline = Deadline.after(scheduler, tuning.ingest().replyMillis);
        Answer answer = leadership.lane(question.lane).lookUp(question.batch, question.sequence, deadline);
        String site = state.record().topology().siteName(question.lane.site());
        if (answer.stamp == null && inherited.mayInclude(site, question.batch, question.sequence, true)) {
            throw restored();
        }
        if (answer.stamp == null && inherited.mayInclude(site, question.batch, question.sequence, false)) {
            long unlisted = Math.max(restoredThrough(), Objects.requireNonNullElse(answer.unlistedThrough, 0L));
            answer = new Answer(null, answer.through, unlisted);
        }
        if (answer.unlistedThrough != null && state.record().format() < DOUBTS_FORMAT) {
            throw forgotten();
        }
        if (answer.stamp == null && question.lane.site() == state.site()) {
            leadership.confirmNotRetired();
        }
        return answer;
    }
}
