package dev.tercet.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.storage.ColdStart.Report;
import dev.tercet.storage.ColdStart.State;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of an embedded ZooKeeper server: loaded, then started, then closed. */
final class VoterServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VoterServer.class);
    private static final int TICK_MILLIS = 250;
    private static final int SILENCE_TICKS = 8;
    private static final int JOIN_TICKS = 16;
    private static final int REDIAL_TICKS = 12;
    private static final int PURGE_TICKS = 240;
    private static final int SNAPSHOTS_KEPT = 3;
    private static final AtomicLong FATAL_ERRORS = new AtomicLong();

    static {
        // ZooKeeper would end the process, on a full disk for one. Only the voter needs to start again.
        ServiceUtils.setSystemExitProcedure(code -> {
            FATAL_ERRORS.incrementAndGet();
            throw new IllegalStateException("ZooKeeper gave up with exit code " + code);
        });
    }

    private final Voters voters;
    private final Topology.Node self;
    private final Path folder;
    private final boolean tls;
    private final long fatalErrorsBefore = FATAL_ERRORS.get();
    private ZKDatabase database;
    private QuorumPeer peer;
    private volatile boolean started;

    VoterServer(Voters voters, Topology.Node self, Path folder, boolean tls) {
        this.voters = voters;
        this.self = self;
        this.folder = folder;
        this.tls = tls;
    }

    void load() throws IOException {
        try {
            open();
        } catch (IOException | RuntimeException e) {
            Folders.requireRoom(folder, e);
            LOG.error("The voter's files in {} are damaged, and are set aside: {}", folder, e.toString());
            close();
            Folders.setAside(folder);
            open();
        }
    }

    /** Starts from nothing, so that damage which loading did not notice cannot spread. */
    void forget() throws IOException {
        close();
        Folders.delete(folder);
        open();
    }

    void promise(long epoch) throws IOException {
        peer.setAcceptedEpoch(Math.max(epoch, peer.getAcceptedEpoch()));
    }

    private void open() throws IOException {
        Files.createDirectories(folder);
        FileTxnSnapLog files = new SyncedSnapshots(folder.toFile());
        database = new ZKDatabase(files);
        peer = new PatientPeer();
        peer.setTxnFactory(files);
        peer.setZKDatabase(database);
        peer.setMyid(voters.id(self));
        peer.setElectionType(3);
        peer.setTickTime(TICK_MILLIS);
        peer.setSyncLimit(SILENCE_TICKS);
        peer.setInitLimit(JOIN_TICKS);
        peer.setMaxSessionTimeout(Session.TIMEOUT_MILLIS);
        // Nothing here is ephemeral, so opening a session need not cost a round of the quorum.
        peer.enableLocalSessions(true);
        peer.setSslQuorum(tls);
        peer.setMultiAddressEnabled(false);
        peer.setMultiAddressReachabilityCheckEnabled(false);
        peer.setQuorumVerifier(new QuorumMaj(members()), false);
        peer.initConfigInZKDatabase();
        peer.getLastLoggedZxid(); // loads the files
    }

    private Map<Long, QuorumPeer.QuorumServer> members() {
        Map<Long, QuorumPeer.QuorumServer> members = new HashMap<>();
        for (Topology.Node voter : voters.all()) {
            members.put(
                    voters.id(voter),
                    new QuorumPeer.QuorumServer(
                            voters.id(voter),
                            new InetSocketAddress(voter.host(), voter.quorumPort()),
                            new InetSocketAddress(voter.host(), voter.electionPort())));
        }
        return members;
    }

    void start() throws IOException {
        ServerCnxnFactory clients = ServerCnxnFactory.createFactory();
        clients.configure(new InetSocketAddress(self.host(), self.registryPort()), 0, -1, tls);
        if (tls) {
            peer.setSecureCnxnFactory(clients);
        } else {
            peer.setCnxnFactory(clients);
        }
        started = true;
        peer.start();
    }

    Report report() {
        try {
            // While a voter follows or leads, its tree may lag its log.
            boolean led = isLed();
            long epoch = peer.getCurrentEpoch();
            long zxid = database.getDataTreeLastProcessedZxid();
            State state = !started ? State.WAITING : led || isLed() ? State.LED : State.LEADERLESS;
            return new Report(voters.id(self), state, epoch, zxid, peer.getAcceptedEpoch());
        } catch (IOException e) {
            throw new TercetException(ErrorCode.CORRUPT, "cannot read the voter's epoch: " + e.getMessage());
        }
    }

    private boolean isLed() {
        return peer.getPeerState() != QuorumPeer.ServerState.LOOKING;
    }

    void tendUntilBroken() throws IOException, InterruptedException {
        int leaderlessTicks = 0;
        for (long tick = 0; peer.isAlive() && FATAL_ERRORS.get() == fatalErrorsBefore; tick++) {
            Thread.sleep(TICK_MILLIS);
            leaderlessTicks = isLed() ? 0 : leaderlessTicks + 1;
            if (leaderlessTicks == REDIAL_TICKS) {
                // Election connections have no timeout, and after an outage TCP may not resend for a minute.
                peer.getQuorumCnxManager().softHalt();
                leaderlessTicks = 0;
            }
            if (tick % PURGE_TICKS == 0) {
                PurgeTxnLog.purge(folder.toFile(), folder.toFile(), SNAPSHOTS_KEPT);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (started) {
            peer.shutdown();
            Supervisor.join(peer);
        } else if (database != null) {
            database.close();
        }
    }

    /**
     * A new leader opens its port about when its followers dial. They retry a refusal, but a proxy accepts and then
     * hangs up, upon which they call another election, and so on for many seconds. So they give the leader a head
     * start.
     */
    private static final class PatientPeer extends QuorumPeer {
        private static final long HEAD_START_MILLIS = 300;

        PatientPeer() throws IOException {}

        @Override
        protected Follower makeFollower(FileTxnSnapLog files) throws IOException {
            Uninterruptibles.sleepUninterruptibly(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
            return super.makeFollower(files);
        }
    }

    /**
     * ZooKeeper does not sync most snapshots, yet cannot start without one: a power cut could ruin every voter at once.
     */
    private static final class SyncedSnapshots extends FileTxnSnapLog {
        SyncedSnapshots(File folder) throws IOException {
            super(folder, folder);
        }

        @Override
        public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) throws IOException {
            return super.save(tree, sessions, true);
        }
    }
}
