package dev.tercet.bookkeeper;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** ZooKeeper's member of a quorum, with its epochs kept by {@link VoterFiles}, which needs no free space for them. */
final class VoterPeer extends QuorumPeer {
    private static final long HEAD_START_MILLIS = 300;

    private final VoterFiles files;
    private final long token;

    /** @param token for its beats in the {@link Lineage} */
    VoterPeer(VoterFiles files, long token) throws IOException {
        this.files = files;
        this.token = token;
        setTxnFactory(files);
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
        return super.makeFollower(log);
    }
}
