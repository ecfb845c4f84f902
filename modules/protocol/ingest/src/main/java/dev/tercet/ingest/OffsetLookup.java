package dev.tercet.ingest;

import dev.tercet.api.Offsets;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers a topic's {@link Offsets} from every lane, since its sources may have fed another site before. The partner
 * that leads the lane of an absent or retired site answers for it.
 */
final class OffsetLookup {
    record Question(LaneId lane, String topic) {}

    record Answer(List<OffsetTable.Kept> offsets) {}

    private static final Rpc<Question, Answer> OFFSETS = new Rpc<>("lane-offsets", Question.class, Answer.class);

    private final Scheduler scheduler;
    private final long timeoutMillis;
    private final IngestTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls crossSite;
    private long nextLongAnswerMillis = Long.MIN_VALUE;

    OffsetLookup(Platform platform, ClusterState state, Peers peers, CrossSiteCalls crossSite) {
        this.scheduler = platform.scheduler();
        this.timeoutMillis = platform.tuning().deadlines().lateMillis;
        this.tuning = platform.tuning().ingest();
        this.state = state;
        this.peers = peers;
        this.crossSite = crossSite;
    }

    /** Fails with BAD_REQUEST while some node might not be able to read a batch that moves offsets. */
    static void requireFormat(ClusterRecord record) {
        if (record.format() < Offsets.FORMAT) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "this cluster keeps no offsets, and takes no runs, until its upgrade to format " + Offsets.FORMAT
                            + " is finalized; until then, send a batch for each minute, or run the Kafka source of"
                            + " the release before");
        }
    }

    void serve(Network network, Leadership leadership) {
        network.serve(OFFSETS, question -> {
            Deadline deadline = Deadline.after(scheduler, timeoutMillis);
            List<OffsetTable.Kept> offsets = leadership.lane(question.lane).offsetsIn(question.topic, deadline);
            if (offsets.size() > tuning.fewOffsets) {
                awaitTurn(offsets.size(), deadline);
            }
            return new Answer(offsets);
        });
    }

    /** An answer is written, and read at the node that asks, in the turn that also seals epochs. */
    private void awaitTurn(int offsets, Deadline deadline) {
        long now = scheduler.monotonicMillis();
        long turn = Math.max(now, nextLongAnswerMillis);
        if (turn - now >= deadline.remainingMillis()) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " is asked for too many offsets just now");
        }
        nextLongAnswerMillis = turn + 1_000L * offsets / tuning.offsetsToldPerS;
        scheduler.sleep(turn - now);
    }

    Offsets lookUp(String topic, String asker) {
        ClusterRecord record = state.record();
        requireFormat(record);
        Map<LaneId, CompletableFuture<Answer>> answers = new TreeMap<>();
        LaneId.all(record).forEach(lane -> answers.put(lane, ask(new Question(lane, topic))));
        List<Offsets.Entry> entries = new ArrayList<>();
        Set<String> unheard = new TreeSet<>();
        answers.forEach((lane, answer) -> {
            String site = record.topology().siteName(lane.site());
            try {
                for (OffsetTable.Kept kept : scheduler.await(answer).offsets) {
                    entries.add(new Offsets.Entry(
                            site,
                            kept.key().group(),
                            kept.key().partition(),
                            kept.offset(),
                            record.settings().stampOf(kept.epoch()),
                            kept.owner()));
                }
            } catch (TercetException silent) {
                if (lane.site() == state.site()) {
                    throw new TercetException(
                            ErrorCode.NOT_READY,
                            "lane " + lane.name(record.topology()) + " cannot tell its offsets: "
                                    + silent.getMessage());
                }
                unheard.add(site);
            }
        });
        String ownSite = record.topology().siteName(state.site());
        return scheduler.offload(() -> Offsets.seenBy(
                record.format() < Offsets.OWNERS_FORMAT ? null : asker,
                ownSite,
                record.settings().lanesPerSite(),
                entries,
                List.copyOf(unheard)));
    }

    private CompletableFuture<Answer> ask(Question question) {
        return question.lane
                .leader(peers)
                .map(node -> crossSite.call(node, OFFSETS, question, timeoutMillis))
                .orElseGet(() ->
                        CompletableFuture.failedFuture(new TercetException(ErrorCode.NOT_READY, "it has no leader")));
    }
}
