package dev.tercet.e2e;

import dev.tercet.api.Status;
import dev.tercet.checker.Fault;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Judge;
import dev.tercet.checker.Promise;
import dev.tercet.checker.Recorder;
import dev.tercet.checker.Recorder.Load;
import dev.tercet.checker.Verdict;
import dev.tercet.client.ClusterFile;
import dev.tercet.client.NodeClient;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A cluster of real processes, under load and with 40 analysts, into which a script injects faults. The checker then judges
 * all that the clients saw. The history, the faults, the verdict and the logs stay in target/scenarios.
 */
final class Scenario {
    static final ClusterOptions TWO_NODES_A_SITE = ClusterOptions.OWNED.withNodesPerSite(2);
    // bin/test --full sets this to run faults at full length and load, so use it before a release; what more it finds
    // was not measured. It is off because it takes over an hour. Two tests did not pass in its one recorded run, which
    // was on an earlier version (journal/evidence.md).
    static final boolean FULL_LENGTH = Boolean.getBoolean("tercet.full");
    static final Load USUAL_LOAD =
            new Load(FULL_LENGTH ? 100_000 : Runtime.getRuntime().availableProcessors() < 8 ? 10_000 : 50_000, false);

    /** The longest that any recovery is promised to take. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    interface Script {
        void run(Scenario scenario) throws Exception;
    }

    interface Step {
        void run() throws Exception;
    }

    interface Condition {
        boolean holds() throws Exception;
    }

    final LocalCluster cluster;
    final Recorder recorder;

    private final List<Fault> faults = new ArrayList<>();
    private final StringBuilder waits = new StringBuilder();

    /** These take a particular fault or setting. Any other promise that a run never tries fails it. */
    private final Set<Promise> mayStayUntried = EnumSet.of(
            Promise.WATERMARK_FREEZES_WITHOUT_A_SITE,
            Promise.LONE_SITE_ACKNOWLEDGES_NOTHING,
            Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE,
            Promise.NOTES_AND_VERDICTS_SURVIVE,
            Promise.ERASURES_ARE_LISTED,
            Promise.EXPIRY_IS_ON_TIME);

    private double highestLoadAverage;
    private boolean recovers = true;

    private Scenario(LocalCluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
    }

    static Path clusterFolder(String name) {
        return Path.of("target", "scenarios", name, "cluster").toAbsolutePath();
    }

    /** Much cheaper, and enough where no fault depends on who is whose partner or on a way round. */
    static Verdict onThreeSites(String name, Script script) throws Exception {
        return run(name, Clique.threeSites(), TWO_NODES_A_SITE, script);
    }

    static Verdict run(String name, Script script) throws Exception {
        return run(name, Topology.halvard(), TWO_NODES_A_SITE, script);
    }

    static Verdict run(String name, Topology topology, ClusterOptions options, Script script) throws Exception {
        Path folder = clusterFolder(name).getParent();
        Path history = folder.resolve("history.jsonl");
        Disks.delete(folder);
        Scenario scenario;
        Throwable stopped = null;
        try (LocalCluster cluster = LocalCluster.up(clusterFolder(name), topology, options);
                Recorder recorder = new Recorder(
                        clusterFolder(name).resolve(ClusterFile.NAME),
                        history,
                        new Recorder.Options(
                                name.hashCode(),
                                List.of(),
                                40,
                                topology.settings().historyS()),
                        USUAL_LOAD)) {
            scenario = new Scenario(cluster, recorder);
            try {
                scenario.hold(8, 120);
                script.run(scenario);
                scenario.hold(5, scenario.recovers ? 30 : 5);
            } catch (Exception | AssertionError e) {
                // What the clients saw up to here may tell why.
                stopped = e;
            }
            recorder.finish(stopped == null ? PATIENCE : Duration.ofSeconds(5));
        }
        Files.write(
                folder.resolve("faults.txt"),
                scenario.faults.stream().map(Fault::toString).toList());
        Verdict verdict = Judge.judge(List.of(history), scenario.faults, 0);
        String report = "%s (highest load average %.0f)%n%s%s%s"
                .formatted(
                        folder,
                        scenario.highestLoadAverage,
                        stopped == null ? "" : "STOPPED by " + stopped + "\n",
                        scenario.waits,
                        verdict);
        Files.writeString(folder.resolve("verdict.txt"), report);
        if (stopped != null || !verdict.broken().isEmpty()) {
            throw new AssertionError(report, stopped);
        }
        if (!scenario.mayStayUntried.containsAll(verdict.untried())) {
            throw new AssertionError("only " + scenario.mayStayUntried + " may stay untried in " + report);
        }
        for (ClusterFile.Node node : scenario.cluster.describe().nodes()) {
            Disks.delete(Path.of(node.data()));
        }
        return verdict;
    }

    /** Notes a fault that is in force now, for as long as the step takes. */
    void during(Kind kind, String targets, Step step) throws Exception {
        long from = System.currentTimeMillis();
        try {
            step.run();
        } finally {
            faults.add(new Fault(kind, List.of(targets.split(",")), from, System.currentTimeMillis()));
        }
    }

    /** The run fails unless it puts these to the test too. */
    void mustTry(Promise... promises) {
        Stream.of(promises).forEach(mayStayUntried::remove);
    }

    /** The last fault outlasts the script, so the run ends with it. */
    void expectNoRecovery() {
        recovers = false;
    }

    /** Notes a site that stays retired. */
    void retiredForGood(String site) {
        long now = System.currentTimeMillis();
        faults.add(new Fault(
                Kind.RETIRED, List.of(site), now, now + Duration.ofDays(1).toMillis()));
    }

    /** Longer than T may be stale for, so that a cluster that just waits for the fault to end is found out. */
    void outlast() throws InterruptedException {
        hold(20, 120);
    }

    void hold(int seconds, int secondsAtFullLength) throws InterruptedException {
        for (int i = 0; i < (FULL_LENGTH ? secondsAtFullLength : seconds); i++) {
            sleep(1_000);
        }
    }

    private void sleep(long millis) throws InterruptedException {
        Thread.sleep(millis);
        highestLoadAverage = Math.max(
                highestLoadAverage, ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }

    void await(String what, Condition condition) throws Exception {
        long began = System.currentTimeMillis();
        while (!condition.holds()) {
            if (System.currentTimeMillis() - began > PATIENCE.toMillis()) {
                throw new AssertionError("waited in vain until " + what + "; status " + status("oslo"));
            }
            sleep(500);
        }
        waits.append(String.format(Locale.ROOT, "%,14d  ms until %s%n", System.currentTimeMillis() - began, what));
    }

    /** Oslo is never lost for good, so it is the site to ask. */
    void awaitStatus(String what, Predicate<Status> condition) throws Exception {
        await(what, () -> status("oslo").filter(condition).isPresent());
    }

    Optional<Status> status(String site) {
        try {
            return Optional.of(cluster.client()
                    .atSite(site)
                    .withPatience(Duration.ofSeconds(2))
                    .status());
        } catch (TercetException e) {
            return Optional.empty();
        }
    }

    /** Until every node outside retired sites is ready, T is fresh, and status says that redundancy is back. */
    void awaitWhole() throws Exception {
        long began = System.currentTimeMillis();
        List<NodeClient> nodes = cluster.describe().connect();
        awaitStatus("whole again", status -> {
            List<String> retired = status.sites().stream()
                    .filter(Status.Site::retired)
                    .map(Status.Site::name)
                    .toList();
            return status.watermark() > began
                    && status.state() == Status.State.FRESH
                    && status.redundant()
                    && status.moves().isEmpty()
                    && nodes.stream().allMatch(node -> retired.contains(node.site()) || node.isReady());
        });
    }

    void awaitRefusal(String code) throws Exception {
        await("ingest is refused with " + code, () -> recorder.refusalCodes().contains(code));
    }

    String[] nodesOf(String... sites) {
        return cluster.describe().nodes().stream()
                .filter(node -> List.of(sites).contains(node.site()))
                .map(ClusterFile.Node::name)
                .toArray(String[]::new);
    }

    String[] sites() {
        return cluster.topology().sites().stream().map(Topology.Site::name).toArray(String[]::new);
    }

    String siteOf(String node) {
        return cluster.describe().node(node).site();
    }

    Path data(String node) {
        return Path.of(cluster.describe().node(node).data());
    }

    /** Only ZooKeeper's leader listens on its quorum port. */
    String leader() throws Exception {
        List<String> found = new ArrayList<>();
        await("one voter leads", () -> {
            found.clear();
            for (Topology.Site site : cluster.topology().sites()) {
                if (listensForFollowers(site.nodes().getFirst())) {
                    found.add(site.nodes().getFirst().name());
                }
            }
            return found.size() == 1;
        });
        return found.getFirst();
    }

    private boolean listensForFollowers(Topology.Node node) throws IOException {
        String address = Files.readAllLines(cluster.directory().resolve("run/" + node.name() + ".hosts")).stream()
                .filter(line -> line.endsWith(" " + node.host()))
                .findFirst()
                .orElseThrow()
                .split(" ")[0];
        try (Socket _ = new Socket(address, node.quorumPort())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
