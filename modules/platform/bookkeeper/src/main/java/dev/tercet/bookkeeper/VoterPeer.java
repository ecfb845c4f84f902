package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * ZooKeeper's member of a quorum, with its epochs kept by {@link VoterFiles}, which needs no free space for them.
 * It takes {@link Detours} where it must.
 */
final class VoterPeer extends QuorumPeer {
    private static final long HEAD_START_MILLIS = 300;

    private final VoterFiles files;
    private final long token;
    private final Detours detours;
    private final PeerGate gate;

    /** Belongs to this peer's own thread. */
    private Optional<InetSocketAddress> detourToLeader = Optional.empty();

    private volatile Stopwatch joining = Stopwatch.createStarted();

    /** @param token for its beats in the {@link Lineage} */
    VoterPeer(VoterFiles files, long token, Detours detours, Credentials credentials, LongSupplier cluster)
            throws IOException {
        this.files = files;
        this.token = token;
        this.detours = detours;
        setTxnFactory(files);
        gate = new PeerGate(this, credentials, cluster);
        gate.guard();
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        files.recordCurrentEpoch(epoch);
    }

    @Override
    public long getCurrentEpoch() {
        return files.manifest().currentEpoch();
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        files.recordAcceptedEpoch(epoch);
    }

    @Override
    public long getAcceptedEpoch() {
        return files.manifest().acceptedEpoch();
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
        return new Leader(this, new LeadingServer(log, this, getZkDb(), token));
    }

    /**
     * A new leader opens its port at about the time when its followers dial. They retry a refusal, but a proxy accepts
     * and then hangs up, upon which they call another election, and so on for many seconds. So they give the leader a
     * head start.
     */
    @Override
    protected Follower makeFollower(FileTxnSnapLog log) throws IOException {
        Uninterruptibles.sleepUninterruptibly(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
        joining = Stopwatch.createStarted();
        detourToLeader = detours.to(getCurrentVote().getId(), Detours.Port.QUORUM);
        return super.makeFollower(log);
    }

    /** A follower that has dialled in vain would otherwise be missing from the next election for 4 s. */
    void hangUpIfJoiningInVain() {
        Follower joiner = follower;
        Socket socket = joiner == null ? null : joiner.getSocket();
        if (socket != null
                && getZabState() == ZabState.DISCOVERY
                && detours.doubts(getCurrentVote().getId(), joining.elapsed())) {
            // Closing a TLS socket to a silent peer blocks.
            Thread.ofPlatform().daemon().name("hang-up").start(() -> IOUtils.closeStream(socket));
        }
    }

    /** A follower looks its leader's address up here, and has no other place at which it could be given a detour. */
    @Override
    public Map<Long, QuorumServer> getView() {
        if (!equals(currentThread()) || follower == null || detourToLeader.isEmpty()) {
            return super.getView();
        }
        Map<Long, QuorumServer> view = new HashMap<>(super.getView());
        view.computeIfPresent(
                getCurrentVote().getId(),
                (id, leader) -> new QuorumServer(id, detourToLeader.get(), leader.electionAddr.getOne()));
        return view;
    }

    @Override
    public QuorumCnxManager createCnxnManager() {
        return new ElectionConnections(this, gate, detours, quorumCnxnThreadsSize);
    }
}
