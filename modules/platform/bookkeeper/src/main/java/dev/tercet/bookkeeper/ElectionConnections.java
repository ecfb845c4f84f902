package dev.tercet.bookkeeper;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** ZooKeeper's connections for votes, which take {@link Detours} where they must. */
final class ElectionConnections extends QuorumCnxManager {

    private final QuorumPeer peer;
    private final Detours detours;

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
        MultipleAddresses address = detours.to(voter, Detours.Port.ELECTION)
                .map(MultipleAddresses::new)
                .orElse(direct);
        ScopedValue.where(PeerGate.DIALLED, voter).run(() -> super.initiateConnection(address, voter));
    }

    /**
     * These connections have no timeout. One on a dead link would keep a detour from being used, and one that works in only
     * one direction would bring votes for a voter that nobody can follow. ZooKeeper's own method closes all of them, which
     * would set back the election that follows any leader's death.
     */
    void redial(long voter) {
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
        if (peer.getPeerState() == QuorumPeer.ServerState.LOOKING) {
            connectAll();
        }
    }
}
