package dev.tercet.bookkeeper;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Field;
import java.util.List;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.Learner;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A follower that can fall silent with its connection open, as on a machine that loses power. Its leader then misses it
 * after 30 s instead of 2 s, so that a test can act in between however busy the machine is.
 */
final class SilentFollower {
    interface Steps {
        void run() throws Exception;
    }

    private static final int UNNOTICED_MILLIS = 30_000;

    private final VoterPeer leader;
    private final Leader leading;
    private final ZKDatabase database;
    private final LearnerHandler atLeader;
    private final Object output;
    private final long beganNanos = System.nanoTime();

    /** @param candidates voters' ids, of which at least one does not lead */
    SilentFollower(TestCluster cluster, List<Long> candidates) throws Exception {
        Outcomes.await(
                "all voters are in step",
                () -> cluster.runningVoters().stream()
                                .filter(peer -> peer.getZabState() == QuorumPeer.ZabState.BROADCAST)
                                .count()
                        == cluster.topology.sites().size());
        List<VoterPeer> peers = cluster.runningVoters();
        leader = peers.stream().filter(peer -> peer.leader != null).findAny().orElseThrow();
        leading = leader.leader;
        database = leader.getActiveServer().getZKDatabase();
        VoterPeer follower = peers.stream()
                .filter(peer -> !peer.equals(leader) && candidates.contains(peer.getMyId()))
                .findAny()
                .orElseThrow();
        Long id = follower.getMyId();
        atLeader = leading.getForwardingFollowers().stream()
                .filter(handler -> id.equals(handler.getLearnerHandlerInfo().get("sid")))
                .findAny()
                .orElseThrow();
        // ZooKeeper holds this lock for all that a follower sends to its leader.
        Field field = Learner.class.getDeclaredField("leaderOs");
        field.setAccessible(true);
        output = field.get(follower.follower);

        int ticks = UNNOTICED_MILLIS / VoterServer.TICK_MILLIS;
        atLeader.getSocket().setSoTimeout(UNNOTICED_MILLIS);
        leader.setSyncLimit(ticks);
        Outcomes.await(
                "the leader is patient",
                () -> isMissed() || atLeader.tickOfNextAckDeadline() > leader.getTick() + ticks / 2);
    }

    void staySilentDuring(Steps steps) throws Exception {
        synchronized (output) {
            steps.run();
        }
    }

    boolean isMissed() {
        return !atLeader.isAlive();
    }

    RetiredVoters retiredAtLeader() {
        return RetiredVoters.in(database.getDataTree());
    }

    /** Its connection may have ended for another reason than the silence. */
    void assumeNotMissedEarly() {
        long millis = (System.nanoTime() - beganNanos) / 1_000_000;
        assumeTrue(!isMissed() || millis > UNNOTICED_MILLIS / 2, "the follower has been missed at once");
    }

    /** An election would end the silence's effect, and leave the test with nothing to show. */
    void assumeNoElection() {
        assumeTrue(leading.equals(leader.leader), "there has been an election");
    }
}
