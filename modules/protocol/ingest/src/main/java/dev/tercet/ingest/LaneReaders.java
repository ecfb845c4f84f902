package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Lull;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks the nodes how far they have read a lane. A log that has less than that has lost records. */
record LaneReaders(Platform platform, ClusterState state, Peers peers, CrossSiteCalls crossSite) {
    /** What else the node is to do. */
    enum Order {
        NONE,
        /** Stop leading the lane for a while. */
        STAND_BACK,
        /** The same, and empty its buffers of the lane once it knows its answer. */
        FORGET,
        RESUME
    }

    record Question(LaneId lane, Order order) {}

    /**
     * @param lane the newest epoch of the lane that the node has sent or received
     * @param counted see {@link Feeds#countedThrough}
     * @param lostSegment one that the node has found to be lost as the lane's leader, or 0
     * @param lulls none from a node of format 9
     */
    record Answer(long lane, long counted, long lostSegment, List<Lull> lulls) {
        Answer {
            lulls = Objects.requireNonNullElse(lulls, List.of());
        }
    }

    private static final Rpc<Question, Answer> READ_THROUGH =
            new Rpc<>("lane-read-through", Question.class, Answer.class);

    void serve(Network network, Feeds feeds, Leadership leadership) {
        network.serve(READ_THROUGH, question -> {
            LaneId id = question.lane;
            long lostSegment = leadership.leads(id) ? leadership.lane(id).lostSegment() : 0;
            switch (question.order) {
                case STAND_BACK, FORGET -> leadership.standBack(id);
                case RESUME -> leadership.resume(id);
                case NONE -> {}
            }
            FeedId feed = FeedId.lane(id.site(), id.index());
            Answer answer =
                    new Answer(feeds.passedThrough(feed), feeds.countedThrough(), lostSegment, feeds.lulls(feed));
            if (question.order == Order.FORGET) {
                feeds.forget(feed);
            }
            return answer;
        });
    }

    /** By node. Those that do not answer in time are left out. */
    Map<String, Answer> ask(List<String> nodes, LaneId id, Order order, long timeoutMillis) {
        Map<String, CompletableFuture<Answer>> calls = new TreeMap<>();
        nodes.forEach(
                node -> calls.put(node, crossSite.call(node, READ_THROUGH, new Question(id, order), timeoutMillis)));
        Map<String, Answer> answers = new TreeMap<>();
        calls.forEach((node, call) -> platform.scheduler()
                .await(call.handle((answer, _) -> Optional.ofNullable(answer)))
                .ifPresent(answer -> answers.put(node, answer)));
        return answers;
    }

    /** @param counted what {@link Peers#readFromLanesThrough} said before the log was taken over */
    boolean isShort(LaneId id, ReplicatedLog.End end, long counted) {
        long last = Math.max(end.mark(), state.record().firstEpoch());
        return end.hasVanished()
                || (wasRead(id, counted) && last < counted)
                || (!end.isCertain() && last < receivedThrough(id));
    }

    /** While another lane holds the graphs back, only the buffers of the feeds show how far this one had got. */
    private long receivedThrough(LaneId id) {
        List<String> nodes = state.record().topology().nodeNames().stream()
                .filter(peers::isAlive)
                .toList();
        return ask(nodes, id, Order.NONE, platform.tuning().ingest().confirmMillis).values().stream()
                .mapToLong(Answer::lane)
                .reduce(0, Math::max);
    }

    /** The lanes of a site that was added are read only from some epoch on. In doubt, they count as read. */
    private boolean wasRead(LaneId id, long epoch) {
        return state.rulesAt(epoch)
                .map(inForce -> id.site() < inForce.rules().sites())
                .orElse(true);
    }
}
