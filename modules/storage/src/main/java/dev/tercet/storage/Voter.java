package dev.tercet.storage;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Network;
import dev.tercet.runtime.Rpc;
import dev.tercet.storage.ColdStart.Report;
import dev.tercet.storage.ColdStart.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's ZooKeeper server, and holds it back until it cannot do harm: a voter does not know whether its disk
 * is old, and with an old one it could help to elect a leader that lacks a committed write.
 *
 * <p>It starts once the other voters have committed a write without it, for then a quorum of them holds everything and
 * its own disk is not needed. If they cannot, {@link ColdStart} decides. The system property {@code
 * tercet.trustVoterDisk} lets an operator vouch for the disk when too few voters are left for either.
 */
final class Voter implements AutoCloseable {
    /** The incarnation is a random number that the asker draws each time it has to earn its vote. */
    record Question(long voter, long incarnation) {}

    static final Rpc<Question, Report> REPORT = new Rpc<>("storage.voter", Question.class, Report.class);

    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final long REPORT_TIMEOUT_MILLIS = 1500;
    private static final long POLL_MILLIS = 200;

    private final Voters voters;
    private final Topology.Node self;
    private final Path folder;
    private final boolean tls;
    private final Network network;
    private final Quorum quorum;
    private final Supervisor supervisor;

    private final Map<Long, Long> incarnations = new HashMap<>();
    private long restartsHeardOf;
    private Supplier<Report> report;

    Voter(Voters voters, Topology.Node self, Path folder, boolean tls, Network network, Quorum quorum) {
        this.voters = voters;
        this.self = self;
        this.folder = folder;
        this.tls = tls;
        this.network = network;
        this.quorum = quorum;
        network.serve(REPORT, this::answer);
        supervisor = new Supervisor("voter", this::run);
    }

    private synchronized Report answer(Question question) {
        if (!Objects.equals(incarnations.put(question.voter(), question.incarnation()), question.incarnation())) {
            restartsHeardOf++;
        }
        if (report == null) {
            throw new TercetException(ErrorCode.NOT_READY, self.name() + " has not read its voter's disk yet");
        }
        return report.get();
    }

    private void run() throws IOException, InterruptedException {
        try (VoterServer server = new VoterServer(voters, self, folder, tls)) {
            try {
                server.load();
                earnVote(server);
                server.start();
                setReport(server::report);
                server.tendUntilBroken();
            } finally {
                setReport(null);
            }
        }
    }

    private void earnVote(VoterServer server) throws IOException, InterruptedException {
        if (Boolean.getBoolean("tercet.trustVoterDisk")) {
            return;
        }
        Report own = server.report();
        setReport(() -> own);
        Question question = new Question(own.voter(), new Random().nextLong());
        CompletableFuture<Long> write = write();
        for (int round = 1; ; round++) {
            long asked = restartsHeardOf();
            List<Report> others = ask(question, write);
            if (write.state() == java.util.concurrent.Future.State.SUCCESS && stopWaiting(write.resultNow())) {
                LOG.info("Voter {} joins a running quorum", self.name());
                server.forget();
                return;
            }
            if (ColdStart.mayStart(voters.all().size(), own, others) && stopWaiting(asked)) {
                LOG.info("Voter {} starts without a leader, having heard from {} others", self.name(), others.size());
                // An old disk may also have forgotten a promise to a would-be leader.
                server.promise(
                        others.stream().mapToLong(Report::acceptedEpoch).max().orElse(0));
                return;
            }
            if (round % 50 == 0) {
                LOG.warn("Voter {} cannot vote yet, and has not heard from {}", self.name(), silent(others));
            }
            write = write.isDone() ? write() : write;
            Thread.sleep(POLL_MILLIS);
        }
    }

    private List<String> silent(List<Report> others) {
        return voters.all().stream()
                .filter(voter ->
                        !voter.equals(self) && others.stream().noneMatch(other -> other.voter() == voters.id(voter)))
                .map(Topology.Node::name)
                .toList();
    }

    /** Gives the number of restarts that had been heard of when the write began. */
    private CompletableFuture<Long> write() {
        long before = restartsHeardOf();
        return quorum.repeatable(Session::barrier).thenApply(done -> before);
    }

    private List<Report> ask(Question question, CompletableFuture<?> orUntil) {
        List<CompletableFuture<Report>> calls = voters.all().stream()
                .filter(voter -> !voter.equals(self))
                .map(voter -> network.call(voter.name(), REPORT, question, REPORT_TIMEOUT_MILLIS)
                        .exceptionally(silent -> null))
                .toList();
        CompletableFuture.anyOf(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)), orUntil)
                .exceptionally(noQuorum -> null)
                .join();
        return calls.stream()
                .map(call -> call.getNow(null))
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * A voter that restarted since the evidence was gathered may have lost its part in it, and counts on our waiting.
     */
    private synchronized boolean stopWaiting(long restartsBeforeEvidence) {
        if (restartsBeforeEvidence != restartsHeardOf) {
            return false;
        }
        Report waiting = report.get();
        Report starting =
                new Report(waiting.voter(), State.LEADERLESS, waiting.epoch(), waiting.zxid(), waiting.acceptedEpoch());
        report = () -> starting;
        return true;
    }

    private synchronized long restartsHeardOf() {
        return restartsHeardOf;
    }

    private synchronized void setReport(Supplier<Report> report) {
        this.report = report;
    }

    @Override
    public void close() {
        supervisor.close();
    }
}
