package dev.tercet.bookkeeper;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Network;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's ZooKeeper server, and holds it back until it cannot do harm: a voter does not know whether its disk
 * is old, and with an old one it could help to elect a leader that lacks a committed write.
 *
 * <p>It starts once the other voters have committed a write without it, for then a quorum of them holds everything and
 * its own disk is not needed. If they cannot, {@link ColdStart} decides. An operator's {@link Vouching}
 * lets it start when too few voters are left for either. So does its {@link VoterMemory}, beside enough voters that have
 * kept running.
 *
 * <p>Every node has one, which is idle until the node is one of the {@link Voters}. Either way of starting needs a reply
 * from another voter, and they reply only to the node that they know by that id. So a voter that was replaced while it
 * was down cannot vote beside its successor.
 */
final class Voter implements AutoCloseable {
    /**
     * @param incarnation a random number that the asking voter draws at each start, so that others notice a restart
     * @param memory the token of its {@link VoterMemory}. Earlier builds send none.
     */
    record Question(
            String node,
            long voter,
            long incarnation,
            @Nullable Long memory) {
        Question(String node, long voter, long incarnation) {
            this(node, voter, incarnation, null);
        }
    }

    /**
     * @param usedWords see {@link VoterServer#usedWords}
     * @param memory see {@link VoterServer#memoryOf} the asking voter
     * @param forgottenZxid see {@link VoterMemory#forgottenBy} the disk of a voter that has not started
     */
    record Reply(Report report, Map<String, String> usedWords, long memory, long forgottenZxid) {}

    record Seat(long voter) {}

    /** That of the {@link VoterMemory} with which a voter is running. */
    record Token(long memory) {}

    private enum Way {
        JOIN,
        COLD_START,
        RESUME
    }

    /**
     * The last two are only for JOIN, as the running quorum has them.
     *
     * @param guarantors empty unless the voter needs {@link ColdStart#guarantors}
     */
    private record Permission(
            Way way, List<Report> others, List<Long> guarantors, RetiredVoters retired, Lineage past) {
        Permission(Way way, List<Report> others) {
            this(way, others, List.of());
        }

        Permission(Way way, List<Report> others, List<Long> guarantors) {
            this(way, others, guarantors, RetiredVoters.NONE, Lineage.NONE);
        }
    }

    /** @param restartsBefore those that had been heard of when the write began */
    private record Written(long restartsBefore, RetiredVoters retired, Lineage past) {}

    static final Rpc<Question, Reply> REPORT = new Rpc<>("storage.voter", Question.class, Reply.class);
    private static final Rpc<Seat, Token> TOKEN = new Rpc<>("storage.voter-token", Seat.class, Token.class);

    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final long REPORT_TIMEOUT_MILLIS = 1500;
    private static final long POLL_MILLIS = 200;
    /** Time for the others to elect a leader, since this voter would win again. */
    private static final long RESIGNED_MILLIS = 4000;
    /** How long a voter that stays out leaves a cold start to the others. An election takes under a second. */
    private static final Duration STAYING_OUT = Duration.ofSeconds(3);

    private static final String ROLLED_BACK = "This voter waits, because the registry has been rolled back: the voters'"
            + " machines remember writes that none of these disks has. Start the other voters, or stop every node and"
            + " put the newest disks back";

    private final Voters voters;
    private final Bearings bearings;
    private final Topology.Node self;
    private final Path folder;
    private final Credentials credentials;
    private final Identity identity;
    private final Network network;
    private final Registry registry;
    private final Counters counters;
    private final Ticker ticker;
    private final Vouching vouching;
    private final Detours detours;
    private final Supervisor supervisor;
    private final Set<String> loggedRefusals = ConcurrentHashMap.newKeySet();

    private final Map<Long, Long> incarnations = new HashMap<>();
    private final Sightings sightings = new Sightings();

    private long restartsHeardOf;
    private @Nullable Supplier<Report> report;
    private volatile @Nullable VoterServer running;
    private volatile Map<String, String> storedWords = Map.of();
    private volatile long forgottenZxid;
    private volatile long ownToken;

    Voter(
            Voters voters,
            Bearings bearings,
            Topology.Node self,
            Path folder,
            Credentials credentials,
            Identity identity,
            Network network,
            Registry registry,
            Counters counters,
            Ticker ticker,
            Consumer<String> giveUp) {
        this.voters = voters;
        this.bearings = bearings;
        this.self = self;
        this.folder = folder;
        this.credentials = credentials;
        this.identity = identity;
        this.network = network;
        this.registry = registry;
        this.counters = counters;
        this.ticker = ticker;
        this.vouching = new Vouching(self.name(), folder);
        network.serve(REPORT, this::answer);
        network.serve(TOKEN, this::runningToken);
        detours = new Detours(voters, self, network, this::redial);
        supervisor = new Supervisor("voter", this::run, counters, giveUp);
    }

    /** See {@link VoterServer#scrub}. Fails with NOT_READY until this voter has a copy of the registry. */
    long scrub() throws IOException {
        if (!voters.includes(self.name())) {
            return 0;
        }
        VoterServer server = running;
        if (server == null || server.cluster() == ClusterId.NONE) {
            throw new TercetException(ErrorCode.NOT_READY, "the voter has not caught up yet");
        }
        return server.scrub();
    }

    boolean leads() {
        VoterServer server = running;
        return server != null && server.leads();
    }

    private void redial(long voter) {
        VoterServer server = running;
        if (server != null) {
            server.redial(voter);
        }
    }

    private synchronized Reply answer(Question question) {
        if (voters.id(question.node()) != question.voter()) {
            throw new TercetException(ErrorCode.CONFLICT, question.node() + " is not voter " + question.voter());
        }
        if (!Objects.equals(incarnations.put(question.voter(), question.incarnation()), question.incarnation())) {
            restartsHeardOf++;
        }
        if (question.memory() != null) {
            sightings.noteQuestion(question.voter(), question.memory());
        }
        if (report == null) {
            throw new TercetException(ErrorCode.NOT_READY, self.name() + " has not read its voter's disk yet");
        }
        VoterServer server = running;
        return server == null
                ? new Reply(report.get(), storedWords, VoterMemory.NO_TOKEN, forgottenZxid)
                : new Reply(report.get(), server.usedWords(), confirmedToken(question.voter(), server), 0);
    }

    private long confirmedToken(long voter, VoterServer server) {
        long stored = server.memoryOf(voter);
        return sightings.confirm(voter, stored) ? stored : VoterMemory.NO_TOKEN;
    }

    private Token runningToken(Seat seat) {
        if (running == null || voters.id(self.name()) != seat.voter()) {
            throw new TercetException(ErrorCode.NOT_READY, self.name() + " is not running as voter " + seat.voter());
        }
        return new Token(ownToken);
    }

    private void lookAtOthers(VoterServer server) {
        List<Topology.Node> all = voters.all();
        for (int id = 1; id <= all.size(); id++) {
            String node = all.get(id - 1).name();
            Seat seat = new Seat(id);
            if (!node.equals(self.name())) {
                sightings.refresh(
                        id,
                        server.memoryOf(id),
                        () -> network.call(node, TOKEN, seat, REPORT_TIMEOUT_MILLIS)
                                .thenApply(Token::memory));
            }
        }
    }

    private void run() throws IOException, InterruptedException, Supervisor.Fatal {
        while (!voters.includes(self.name())) {
            Thread.sleep(POLL_MILLIS);
        }
        try (VoterMemory memory = VoterMemory.open(folder)) {
            while (runOnce(memory)) {
                LOG.warn("Voter {} stands still too often to lead, and leaves that to another", self.name());
                Thread.sleep(RESIGNED_MILLIS);
            }
        }
    }

    /** Returns true if the voter has resigned as the leader. */
    private boolean runOnce(VoterMemory memory) throws IOException, InterruptedException, Supervisor.Fatal {
        VoterServer server = null;
        try {
            Question question =
                    new Question(self.name(), voters.id(self.name()), new Random().nextLong(), memory.token());
            VoterServer loaded = loadWhenSafe(question, memory);
            server = loaded;
            loaded.start();
            ownToken = memory.token();
            running = loaded;
            setReport(() -> loaded.report(identity.cluster()));
            return loaded.maintainUntilBroken(
                    registry, vouching, memory, () -> reportsOfOthers(question), () -> lookAtOthers(loaded), ticker);
        } finally {
            // First, because a server that is stopping would describe itself to the others as empty.
            running = null;
            setReport(null);
            if (server != null) {
                server.stop();
            }
        }
    }

    /** Returns a server that is loaded and may start. Nothing on the disk is moved before that is sure. */
    private VoterServer loadWhenSafe(Question question, VoterMemory memory) throws IOException, InterruptedException {
        EarlierState earlier = new EarlierState(folder);
        Optional<VoterManifest> toTakeBack = earlier.toTakeBack();
        Optional<Report> stored;
        boolean isAsLeft;
        try (StateView view = StateView.of(folder, toTakeBack)) {
            stored = inspect(view.folder());
            isAsLeft = stored.isPresent() && memory.holds(VoterCheck.readManifest(VoterFiles.stateIn(view.folder())));
        }
        Report own = stored.orElse(new Report(voters.id(self.name()), State.WAITING, 0, 0, 0, identity.cluster()));
        forgottenZxid = memory.forgottenBy(own);
        Permission permission = awaitPermission(own, question, memory, isAsLeft);
        boolean joins = permission.way == Way.JOIN;
        vouching.use();
        if (permission.way != Way.RESUME) {
            // First, so that a voter whose disk is too full for what follows waits, and others can start on its report.
            memory.forget();
        }
        if (toTakeBack.isPresent()) {
            earlier.takeBack(toTakeBack.get());
        } else {
            earlier.markReplaced();
        }
        // With a running quorum, starting from nothing leaves behind any votes and writes that were never committed.
        if (stored.isEmpty() || joins) {
            earlier.startFromNothing(stored.isPresent());
        }
        VoterServer server = new VoterServer(voters, self, folder, credentials, detours, identity::cluster);
        if (permission.way == Way.RESUME) {
            server.trustDisk(memory);
        }
        if (joins) {
            server.join(permission.retired, permission.past);
        } else {
            server.promise(ColdStart.highestPromise(own, permission.others));
            server.ignoreUntilCaughtUp(ColdStart.retired(own, permission.others));
            server.voteOnlyWith(permission.guarantors);
        }
        return server;
    }

    /** Empty if the folder does not hold this voter's newest state. An I/O error is thrown, and tried again. */
    private Optional<Report> inspect(Path view) throws IOException {
        if (Folders.names(VoterFiles.stateIn(view)).isEmpty()) {
            return Optional.empty();
        }
        String trouble = "its label is lost, or names another cluster than the bookie's";
        if (identity.vouchesForVoter()) {
            try (VoterServer server = new VoterServer(voters, self, view, credentials, detours, identity::cluster)) {
                Report stored = server.report(identity.cluster());
                if (server.cluster() == ClusterId.NONE || server.cluster() == stored.cluster()) {
                    storedWords = server.usedWords();
                    return Optional.of(stored);
                }
                trouble = "it holds another cluster's registry";
            } catch (TercetException damage) {
                trouble = damage.getMessage();
            }
        }
        counters.increment(Counter.DAMAGED_VOTER_STARTS);
        LOG.error("The voter in {} counts as empty, and will catch up before it votes: {}", folder, trouble);
        return Optional.empty();
    }

    /** @param isAsLeft whether the memory shows that the disk is as this voter left it */
    private Permission awaitPermission(Report own, Question question, VoterMemory memory, boolean isAsLeft)
            throws IOException, InterruptedException {
        boolean mayResume = isAsLeft;
        if (mayResume) {
            // Others start on the promise that a waiting voter stays out.
            setReport(() -> own.in(State.LEADERLESS));
        } else {
            beginWaiting(own, memory);
        }
        CompletableFuture<Written> write = write(memory);
        CompletableFuture<Void> recognised = new CompletableFuture<>();
        Stopwatch stayedOut = Stopwatch.createUnstarted();
        for (int round = 1; ; round++) {
            if (!voters.includes(self.name())) {
                throw new TercetException(ErrorCode.CONFLICT, "the registry names another node as this site's voter");
            }
            long asked = restartsHeardOf();
            List<Reply> replies = ask(question, recognised, CompletableFuture.allOf(write, recognised));
            List<Report> heard = replies.stream().map(Reply::report).toList();
            Forks forks = new Forks(
                    voters.all().size(),
                    Stream.concat(Stream.of(own), heard.stream()).toList());
            List<Report> others = heard.stream().map(forks::judged).toList();
            boolean isVouchedFor = vouching.holds(replies.stream()
                    .map(reply -> reply.usedWords().getOrDefault(self.name(), ""))
                    .toList());
            if (write.state() == Future.State.SUCCESS
                    && recognised.isDone()
                    && stopWaiting(own, write.resultNow().restartsBefore)) {
                LOG.info("Voter {} joins a running quorum", self.name());
                return new Permission(Way.JOIN, others, List.of(), write.resultNow().retired, write.resultNow().past);
            }
            boolean isRemembered = isRemembered(memory, replies, ColdStart.retired(own, others));
            if (mayResume && isRemembered && !forks.holdBack(own) && !ColdStart.haveALeader(others)) {
                LOG.info("Voter {} finds its disk as it left it, and votes again", self.name());
                return new Permission(Way.RESUME, others);
            }
            if (mayResume && !isRemembered && hasHeardEnoughToWait(own, others)) {
                mayResume = false;
                beginWaiting(own, memory);
                // A voter may start only on what it has heard while it was waiting.
                continue;
            }
            boolean mayElect = voters.id(self.name()) == question.voter()
                    && (!ColdStart.wouldFound(own, others) || bearings.mayFound());
            boolean mayStartCold = mayElect && !mayResume && !isRolledBack(own, replies) && !forks.holdBack(own);
            if (mayStartCold && ColdStart.mayStart(voters.all().size(), own, others) && stopWaiting(own, asked)) {
                LOG.info("Voter {} starts without a leader, having heard from {} others", self.name(), others.size());
                return new Permission(Way.COLD_START, others);
            }
            if (mayElect
                    && isVouchedFor
                    && ColdStart.couldFormAQuorum(voters.all().size(), own, others)
                    && stopWaiting(own, asked)) {
                LOG.warn(
                        "Voter {} starts on the operator's word, having heard from {} others",
                        self.name(),
                        others.size());
                return new Permission(Way.RESUME, others);
            }
            List<Long> guarantors = ColdStart.guarantors(voters.all().size(), own, others);
            if (mayStartCold && !guarantors.isEmpty()) {
                if (!stayedOut.isRunning()) {
                    stayedOut.start();
                } else if (stayedOut.elapsed().compareTo(STAYING_OUT) >= 0 && stopWaiting(own, asked)) {
                    LOG.info("Voter {} starts too, since the more advanced ones have no leader yet", self.name());
                    return new Permission(Way.COLD_START, others, guarantors);
                }
            }
            if (round % 50 == 0) {
                LOG.warn(
                        "Voter {} cannot vote yet. It has not heard from {}, and has heard: {}. {}",
                        self.name(),
                        silent(others),
                        forks.all().stream()
                                .map(voter -> describe(voter) + describeForks(forks.forkedFrom(voter)))
                                .collect(Collectors.joining("; ")),
                        vouching.advice());
            }
            write = write.isDone() ? write(memory) : write;
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** Waiting clears the memory. Two others of five allow no cold start, and a second witness may yet be heard. */
    private boolean hasHeardEnoughToWait(Report own, List<Report> others) {
        int all = voters.all().size();
        boolean needsOneMore =
                all >= 5 && all % 2 == 1 && ColdStart.retired(own, others).isEmpty();
        return others.size() >= all / 2 + (needsOneMore ? 1 : 0);
    }

    private void beginWaiting(Report own, VoterMemory memory) throws IOException {
        memory.forget();
        setReport(() -> own);
    }

    /** Whether two voters remember a committed write that is on none of the disks. One alone may have run on a copy. */
    private boolean isRolledBack(Report own, List<Reply> replies) {
        long newest = replies.stream().mapToLong(reply -> reply.report().zxid()).reduce(own.zxid(), Math::max);
        long witnesses = LongStream.concat(
                        LongStream.of(forgottenZxid), replies.stream().mapToLong(Reply::forgottenZxid))
                .filter(zxid -> zxid > newest)
                .count();
        if (witnesses >= 2 && replies.size() >= voters.all().size() / 2 && loggedRefusals.add(ROLLED_BACK)) {
            LOG.error(ROLLED_BACK);
        }
        return witnesses >= 2;
    }

    /**
     * Whether the voters that have kept running agree that this one last ran with this memory. Any of them may lag, so they
     * must be too many to all be outside a quorum of the others, which would have heard of a run elsewhere.
     */
    private boolean isRemembered(VoterMemory memory, List<Reply> replies, List<Long> retired) {
        List<Reply> witnesses = replies.stream()
                .filter(reply -> reply.memory() != VoterMemory.NO_TOKEN)
                .toList();
        long seated = witnesses.stream()
                .filter(reply -> !retired.contains(reply.report().voter()))
                .count();
        return witnesses.stream().allMatch(reply -> reply.memory() == memory.token())
                && seated >= Math.max(1, (voters.all().size() - retired.size() - 1) / 2);
    }

    private String describe(Report heard) {
        return voters.name(heard.voter())
                + (heard.zxid() > 0 && heard.cluster() > 0
                        ? " holds the registry of cluster " + ClusterId.toString(heard.cluster())
                        : " is empty or damaged");
    }

    private String describeForks(List<Report> forked) {
        return forked.isEmpty()
                ? ""
                : ", but another past than "
                        + forked.stream()
                                .map(other -> voters.name(other.voter()))
                                .toList() + " (empty storage/voter and voter.old wherever an old copy has run)";
    }

    private List<String> silent(List<Report> others) {
        return voters.all().stream()
                .filter(voter -> !voter.name().equals(self.name())
                        && others.stream().noneMatch(other -> other.voter() == voters.id(voter.name())))
                .map(Topology.Node::name)
                .toList();
    }

    /** Succeeds once a quorum of this node's own cluster has committed a write, if the seat is this node's. */
    private CompletableFuture<Written> write(VoterMemory memory) {
        long before = restartsHeardOf();
        long id = voters.id(self.name());
        return identity.recognise(registry)
                .thenAcceptBoth(registry.read(Registry.CLUSTER_RECORD), (_, record) -> {
                    Topology committed = RecordHead.of(record).topology();
                    if (committed != null && !Voters.isSeated(committed, self.name(), id)) {
                        throw new TercetException(ErrorCode.CONFLICT, "another node has this voter's seat");
                    }
                })
                .thenCompose(_ -> memory.revokeOthers(id, registry))
                .thenCompose(_ -> registry.read(RetiredVoters.KEY))
                .thenCompose(retired -> registry.read(Lineage.KEY)
                        .thenApply(past -> new Written(before, RetiredVoters.of(retired), Lineage.of(past))));
    }

    private List<Report> reportsOfOthers(Question question) {
        return ask(question, new CompletableFuture<>(), new CompletableFuture<>()).stream()
                .map(Reply::report)
                .toList();
    }

    /** @param recognised is completed by the first reply */
    private List<Reply> ask(Question question, CompletableFuture<Void> recognised, CompletableFuture<?> orUntil) {
        List<CompletableFuture<Reply>> calls = voters.all().stream()
                .filter(voter -> !voter.name().equals(self.name()))
                .map(voter -> network.call(voter.name(), REPORT, question, REPORT_TIMEOUT_MILLIS)
                        .thenApply(reply -> {
                            recognised.complete(null);
                            return reply;
                        })
                        .exceptionally(failure -> {
                            logIfOfAnotherFormat(failure);
                            return null;
                        }))
                .toList();
        CompletableFuture.anyOf(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)), orUntil)
                .exceptionally(noQuorum -> null)
                .join();
        return calls.stream()
                .map(call -> call.getNow(null))
                .filter(Objects::nonNull)
                .toList();
    }

    private void logIfOfAnotherFormat(Throwable failure) {
        String why = String.valueOf(Throwables.getRootCause(failure).getMessage());
        if (why.endsWith(Network.OTHER_FORMAT) && loggedRefusals.add(why)) {
            LOG.error(
                    "{}. This node has format {}. Stop the nodes of the older one, and upgrade them",
                    why,
                    Build.FORMAT);
        }
    }

    /**
     * Fails if another voter has restarted since the evidence was gathered. That voter may have lost the writes that
     * the evidence rests on, and may have decided to start because this one was still waiting.
     */
    private synchronized boolean stopWaiting(Report own, long restartsBeforeEvidence) {
        if (restartsBeforeEvidence != restartsHeardOf) {
            return false;
        }
        report = () -> own.in(State.LEADERLESS);
        return true;
    }

    private synchronized long restartsHeardOf() {
        return restartsHeardOf;
    }

    private synchronized void setReport(@Nullable Supplier<Report> report) {
        this.report = report;
    }

    @Override
    public void close() {
        supervisor.close();
        detours.close();
    }
}
