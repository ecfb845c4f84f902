package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's server for one epoch of a leader. The epoch's first write adds a beat to the {@link Lineage}, and notes
 * where the past before it ended. So even the shortest run of an old copy shows which writes it lacks.
 */
final class LeadingServer extends LeaderZooKeeperServer {
    /** ZooKeeper takes it for a local session of another server, which the leader does not check. */
    private static final long NO_SESSION = 0;

    private final long token;
    private final long inheritedZxid;
    private final Object opening = new Object();
    private boolean isOpened;

    LeadingServer(FileTxnSnapLog log, QuorumPeer peer, ZKDatabase database, long token) throws IOException {
        super(log, peer, database);
        this.token = token;
        this.inheritedZxid = database.getDataTreeLastProcessedZxid();
    }

    /** A new leader can do without its first snapshot. So one whose disk is full still passes on the writes that only it has. */
    @Override
    public @Nullable File takeSnapshot() throws IOException {
        if (isRunning()) {
            return super.takeSnapshot();
        }
        try {
            return getTxnLogFactory()
                    .save(getZKDatabase().getDataTree(), getZKDatabase().getSessionWithTimeOuts(), false);
        } catch (IOException full) {
            LOG.warn("The voters' new leader cannot write a snapshot: {}", full.toString());
            return null;
        }
    }

    @Override
    public void submitRequestNow(Request request) {
        openEpoch();
        super.submitRequestNow(request);
    }

    @Override
    public void submitLearnerRequest(Request request) {
        openEpoch();
        super.submitLearnerRequest(request);
    }

    /** This cannot be done in startup(), after which ZooKeeper takes every zxid that it has drawn for processed. */
    private void openEpoch() {
        synchronized (opening) {
            if (isOpened || !isRunning()) {
                return;
            }
            isOpened = true;
            Registry.Document document = ZooRegistry.in(getZKDatabase().getDataTree(), Lineage.KEY);
            if (document.version() != Registry.ABSENT) {
                Lineage next = Lineage.of(document).next(token).with(gap());
                var write = new SetDataRequest(ZooRegistry.path(Lineage.KEY), Json.write(next), document.version());
                super.submitLearnerRequest(
                        new Request(null, NO_SESSION, 0, OpCode.setData, RequestRecord.fromRecord(write), List.of()));
            }
        }
    }

    private Lineage.Gap gap() {
        return new Lineage.Gap(inheritedZxid, ZxidUtils.makeZxid(ZxidUtils.getEpochFromZxid(getZxid()), 0));
    }
}
