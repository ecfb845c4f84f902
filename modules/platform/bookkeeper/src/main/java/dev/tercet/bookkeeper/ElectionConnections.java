package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** ZooKeeper's connections for votes, which take {@link Detours} where they must. */
final class ElectionConnections extends QuorumCnxManager {
    /** A call and the call back take three round trips with TLS. This is that time on the longest link. */
    private static final Duration CALL_BACK_PER_LINK = Duration.ofMillis(750);

    private final QuorumPeer peer;
    private final Detours detours;
    /** By voter, since when it has had reason to dial this one. */
    private final Map<Long, Stopwatch> sincePrompted = new ConcurrentHashMap<>();

    ElectionConnections(QuorumPeer peer, PeerGate gate, Detours detours, int threads) {
        super(
                peer,
                peer.getMyId(),
                peer.getView(),
                gate,
                gate,
                peer.getTickTime() * peer.getSyncLimit(),
                peer.getQuorumListenOnAllIPs(),
                threads,
                false);
        this.peer = peer;
        this.detours = detours;
    }

    @Override
    public void initiateConnection(MultipleAddresses direct, Long voter) {
        if (voter > peer.getMyId() && !mayAskToBeCalled(voter)) {
            return;
        }
        MultipleAddresses address = detours.to(voter, Detours.Port.ELECTION)
                .map(MultipleAddresses::new)
                .orElse(direct);
        ScopedValue.where(PeerGate.DIALLED, voter).run(() -> super.initiateConnection(address, voter));
    }

    /**
     * Only the voter with the higher id makes a connection. A call from the other makes it hang up and dial again, so on a
     * long detour each such call would end the connection that the last one had asked for.
     */
    private boolean mayAskToBeCalled(long voter) {
        Stopwatch prompted = sincePrompted.get(voter);
        Duration patience = CALL_BACK_PER_LINK.multipliedBy(detours.linksOfDetourTo(voter));
        if (prompted != null && prompted.elapsed().compareTo(patience) < 0) {
            return false;
        }
        sincePrompted.put(voter, Stopwatch.createStarted());
        return true;
    }

    /**
     * These connections have no timeout. One on a dead link would keep a detour from being used, and one that works in only
     * one direction would bring votes for a voter that nobody can follow. ZooKeeper's own method closes all of them, which
     * would set back the election that follows any leader's death.
     *
     * <p>The other voter sees the path change too. So the new connection is made at once, and is there before the election.
     */
    void redial(long voter) {
        sincePrompted.put(voter, Stopwatch.createStarted());
        try {
            Field workers = QuorumCnxManager.class.getDeclaredField("senderWorkerMap");
            workers.setAccessible(true);
            Object worker = ((Map<?, ?>) workers.get(this)).get(voter);
            if (worker != null) {
                Method finish = worker.getClass().getDeclaredMethod("finish");
                finish.setAccessible(true);
                finish.invoke(worker);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of ZooKeeper is not supported", e);
        }
        if (peer.getPeerState() == QuorumPeer.ServerState.LOOKING
                || (voter < peer.getMyId() && detours.linksOfDetourTo(voter) > 0)) {
            connectAll();
        }
    }
}
