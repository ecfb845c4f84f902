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
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls crossSite;

    OffsetLookup(Platform platform, ClusterState state, Peers peers, CrossSiteCalls crossSite) {
        this.scheduler = platform.scheduler();
        this.timeoutMillis = platform.tuning().deadlines().lateMillis;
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
        network.serve(
                OFFSETS,
                question -> new Answer(leadership
                        .lane(question.lane)
                        .offsetsIn(question.topic, Deadline.after(scheduler, timeoutMillis))));
    }

    Offsets lookUp(String topic) {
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
                            record.settings().stampOf(kept.epoch())));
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
        return new Offsets(
                record.topology().siteName(state.site()),
                record.settings().lanesPerSite(),
                entries,
                List.copyOf(unheard));
    }

    private CompletableFuture<Answer> ask(Question question) {
        return question.lane
                .leader(peers)
                .map(node -> crossSite.call(node, OFFSETS, question, timeoutMillis))
                .orElseGet(() ->
                        CompletableFuture.failedFuture(new TercetException(ErrorCode.NOT_READY, "it has no leader")));
    }
}
