package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Listening;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of an embedded ZooKeeper server: loaded, then started, then stopped. */
final class VoterServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VoterServer.class);
    static final int TICK_MILLIS = 250;
    /** A leader that is silent for 2 s is replaced. That is several round trips, and leaves T fresh. */
    private static final int SILENCE_TICKS = 8;
    /** A follower has 4 s for the few round trips in which it joins a leader. */
    private static final int JOIN_TICKS = 16;
    /** An election takes under a second, so after 3 s without a leader its connections are suspect. */
    private static final int REDIAL_TICKS = 12;
    /** Once a second. */
    private static final int BEAT_TICKS = 4;
    /** Once a minute. */
    private static final int PURGE_TICKS = 240;
    /** The fewest that ZooKeeper allows. */
    private static final int SNAPSHOTS_KEPT = 3;

    /** As long as a node waits for a failing disk. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private static final AtomicLong FATAL_ERRORS = new AtomicLong();

    static {
        // ZooKeeper would end the process, for example on a full disk. Only the voter needs to start again.
        ServiceUtils.setSystemExitProcedure(code -> {
            FATAL_ERRORS.incrementAndGet();
            throw new IllegalStateException("ZooKeeper gave up with exit code " + code);
        });
    }

    private final Voters voters;
    private final Topology.Node self;
    private final long id;
    private final Path folder;
    private final Credentials credentials;
    private final long fatalErrorsBefore = FATAL_ERRORS.get();
    private final VoterFiles files;
    private final ZKDatabase database;
    private final VoterPeer peer;
    private final RemainingMajority majority;
    private final long token = new SecureRandom().nextLong();
    private CompletableFuture<?> beating = CompletableFuture.completedFuture(true);
    private List<Topology.Node> voting;
    private volatile boolean started;
    private volatile boolean hasCaughtUp;

    /** Loads the voter's newest state. Fails with CORRUPT if the files do not hold it, and otherwise with IOException. */
    VoterServer(
            Voters voters,
            Topology.Node self,
            Path folder,
            Credentials credentials,
            Detours detours,
            LongSupplier labelledCluster)
            throws IOException {
        this.voters = voters;
        this.self = self;
        this.id = voters.id(self.name());
        this.folder = folder;
        this.credentials = credentials;
        files = VoterFiles.open(folder);
        database = new ZKDatabase(files);
        peer = new VoterPeer(files, token, detours, credentials, labelledCluster);
        voting = voters.all();
        majority = new RemainingMajority(members(voting), peer, database);
        configure();
        try {
            peer.getLastLoggedZxid(); // This loads the files.
        } catch (RuntimeException e) {
            database.close();
            // The files have just been found intact, so this is a passing failure.
            throw new IOException("cannot load " + folder, e);
        }
    }

    /** The id of the cluster whose registry this is. */
    long cluster() {
        return ClusterId.in(database.getDataTree());
    }

    /** By voter, the last {@link Vouching} that this copy of the registry knows it to have used. */
    Map<String, String> usedWords() {
        Map<String, String> words = new HashMap<>();
        for (Topology.Node voter : voters.all()) {
            byte[] word = ZooRegistry.in(database.getDataTree(), Vouching.key(voter.name()))
                    .bytes();
            words.put(voter.name(), new String(word, StandardCharsets.UTF_8));
        }
        return words;
    }

    /** See {@link VoterMemory}. Only a voter that has been in a quorum since its own start says. */
    long memoryOf(long voter) {
        return hasCaughtUp ? VoterMemory.tokenIn(database.getDataTree(), voter) : VoterMemory.NO_TOKEN;
    }

    /** For a voter whose disk is known to hold all that it has acknowledged. */
    void trustDisk(VoterMemory memory) throws IOException {
        files.mirrorTo(memory);
        majority.trustDisk();
    }

    void join(RetiredVoters committed, Lineage past) {
        majority.join(committed, past);
    }

    void promise(long epoch) throws IOException {
        peer.setAcceptedEpoch(Math.max(epoch, peer.getAcceptedEpoch()));
    }

    void ignoreUntilCaughtUp(List<Long> retired) {
        majority.ignoreUntilCaughtUp(retired);
    }

    void voteOnlyWith(List<Long> guarantors) {
        majority.voteOnlyWith(guarantors);
    }

    private void configure() {
        peer.setZKDatabase(database);
        peer.setMyid(id);
        peer.setElectionType(3);
        peer.setTickTime(TICK_MILLIS);
        peer.setSyncLimit(SILENCE_TICKS);
        peer.setInitLimit(JOIN_TICKS);
        peer.setConnectToLearnerMasterLimit(SILENCE_TICKS);
        peer.setMaxSessionTimeout(Session.TIMEOUT_MILLIS);
        // Nothing here is ephemeral, so opening a session need not cost a round of the quorum.
        peer.enableLocalSessions(true);
        peer.setSslQuorum(credentials.usesTls());
        peer.setMultiAddressEnabled(false);
        peer.setMultiAddressReachabilityCheckEnabled(false);
        peer.setQuorumVerifier(majority, false);
        peer.initConfigInZKDatabase();
    }

    static Map<Long, QuorumPeer.QuorumServer> members(List<Topology.Node> nodes) {
        Map<Long, QuorumPeer.QuorumServer> members = new HashMap<>();
        for (Topology.Node voter : nodes) {
            long id = members.size() + 1L;
            members.put(
                    id,
                    new QuorumPeer.QuorumServer(
                            id,
                            new InetSocketAddress(voter.host(), voter.quorumPort()),
                            new InetSocketAddress(voter.host(), voter.electionPort())));
            // ZooKeeper leaves this empty, but hands it to the PeerGate when it dials.
            members.get(id).hostname = voter.host();
        }
        return members;
    }

    void start() throws IOException {
        ServerCnxnFactory clients = ServerCnxnFactory.createFactory();
        // No one address may take all of the connections.
        int perAddress = ConnectionCap.PER_PORT / 2;
        clients.configure(
                new InetSocketAddress(Listening.hostOf(self), self.registryPort()),
                perAddress,
                -1,
                credentials.usesTls());
        if (clients instanceof NettyServerCnxnFactory secure) {
            // It counts a connection towards the other caps only after the TLS handshake.
            secure.setOutstandingHandshakeLimit(perAddress);
            peer.setSecureCnxnFactory(clients);
        } else {
            peer.setCnxnFactory(clients);
        }
        peer.setQuorumListenOnAllIPs(Listening.isEverywhere());
        started = true;
        peer.start();
    }

    /** @param labelled the cluster that the node's labels name. A state from before they named it is of no use. */
    Report report(long labelled) {
        // While a voter follows or leads, its tree may lag its log.
        boolean led = isLed();
        long epoch = peer.getCurrentEpoch();
        long zxid = database.getDataTreeLastProcessedZxid();
        State state = !started ? State.WAITING : led || isLed() ? State.LED : State.LEADERLESS;
        long cluster = labelled == ClusterId.NONE ? cluster() : labelled;
        return new Report(
                id,
                state,
                epoch,
                cluster == cluster() ? zxid : 0,
                peer.getAcceptedEpoch(),
                cluster,
                majority.retired(),
                Lineage.in(database.getDataTree()));
    }

    void redial(long voter) {
        if (peer.getQuorumCnxManager() instanceof ElectionConnections connections) {
            connections.redial(voter);
        }
    }

    boolean leads() {
        return peer.getPeerState() == QuorumPeer.ServerState.LEADING;
    }

    private boolean isLed() {
        return peer.getPeerState() != QuorumPeer.ServerState.LOOKING;
    }

    /** Also returns if this node turns out to be no voter. Returns true if it leads, but has {@link Stalls}. */
    boolean maintainUntilBroken(
            Registry registry,
            Vouching vouching,
            VoterMemory memory,
            Supplier<List<Report>> others,
            Runnable eachTick,
            Ticker ticker)
            throws IOException, InterruptedException {
        int leaderlessTicks = 0;
        Stalls stalls = new Stalls();
        for (long tick = 0; !isBroken() && voters.id(self.name()) == id; tick++) {
            Stopwatch slept = Stopwatch.createStarted(ticker);
            Thread.sleep(TICK_MILLIS);
            if (stalls.areTooMany(TICK_MILLIS, slept.elapsed().toMillis()) && majority.mayResign()) {
                return true;
            }
            followAddresses();
            peer.hangUpIfJoiningInVain();
            eachTick.run();
            majority.maintain(voters, registry);
            if (peer.getZabState() == QuorumPeer.ZabState.BROADCAST) {
                new EarlierState(folder).markReplaced();
                trustDisk(memory);
                noteProgress(memory);
                hasCaughtUp = true;
                memory.publish(database.getDataTree(), id, registry);
                vouching.publish(ZooRegistry.in(database.getDataTree(), Vouching.key(self.name())), registry);
                beatIfLeading(registry, tick);
            }
            leaderlessTicks = isLed() ? 0 : leaderlessTicks + 1;
            if (leaderlessTicks == REDIAL_TICKS) {
                if (majority.needsGuarantor()) {
                    // It waits again, since others may be the most advanced by now.
                    throw new TercetException(ErrorCode.NO_QUORUM, "none of the most advanced voters has voted");
                }
                // Election connections have no timeout, and after an outage TCP may not resend for a minute.
                peer.getQuorumCnxManager().softHalt();
                majority.catchUpWith(others.get());
                leaderlessTicks = 0;
            }
            if (tick % PURGE_TICKS == 0) {
                PurgeTxnLog.purge(folder.toFile(), folder.toFile(), SNAPSHOTS_KEPT);
            }
        }
        return false;
    }

    /** Without a leader, the tree also has writes that may never be committed. */
    private void noteProgress(VoterMemory memory) {
        Report report = report(ClusterId.NONE);
        if (peer.getZabState() == QuorumPeer.ZabState.BROADCAST) {
            memory.note(report);
        }
    }

    /** A new leader hurries, so that even a short run leaves its trace in the {@link Lineage}. */
    private void beatIfLeading(Registry registry, long tick) {
        Registry.Document document = ZooRegistry.in(database.getDataTree(), Lineage.KEY);
        Lineage lineage = Lineage.of(document);
        if (peer.leader != null && beating.isDone() && (tick % BEAT_TICKS == 0 || !lineage.proves(token))) {
            beating = registry.write(Lineage.KEY, Json.write(lineage.next(token)), document.version());
        }
    }

    /** ZooKeeper looks an address up whenever it dials. Restarting for a new one would cost the quorum a second voter. */
    private void followAddresses() {
        if (!voters.all().equals(voting) && voters.id(self.name()) == id) {
            voting = voters.all();
            members(voting)
                    .forEach((voter, member) -> Stream.of(peer.getQuorumVerifier(), peer.getLastSeenQuorumVerifier())
                            .filter(Objects::nonNull)
                            .map(view -> view.getAllMembers().get(voter))
                            .forEach(known -> {
                                known.addr = member.addr;
                                known.electionAddr = member.electionAddr;
                                known.hostname = member.hostname;
                            }));
        }
    }

    private boolean isBroken() {
        return !peer.isAlive() || files.hasFailed() || FATAL_ERRORS.get() != fatalErrorsBefore;
    }

    /**
     * Checks that a restart would load the newest state, and returns the number of bytes read. If it would not, this
     * fails with CORRUPT, having written a new snapshot from memory. Once the log has moved on as well, no damaged file
     * is needed any more.
     */
    long scrub() throws IOException {
        try {
            return files.verify();
        } catch (TercetException damage) {
            ZooKeeperServer server = peer.getActiveServer();
            if (server != null && server.isRunning()) {
                LOG.warn("The voter's files are damaged, and are written again from memory: {}", damage.getMessage());
                files.rollLog();
                files.save(database.getDataTree(), database.getSessionWithTimeOuts(), true);
            }
            throw damage;
        }
    }

    /** Stops a server that may have been started, and closes its files. */
    void stop() throws IOException, Supervisor.Fatal {
        if (!started) {
            close();
            return;
        }
        BoundedStop.run(peer::shutdown, STOP_TIMEOUT);
        Supervisor.join(peer);
    }

    /** Only for a server that was never started. */
    @Override
    public void close() throws IOException {
        database.close();
    }
}
