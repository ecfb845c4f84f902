package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Ledgers.Presence;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every node stops, and a disk is harmed before they start again. The harmed voter is node 2's, which wins elections
 * among equals. Each round first saves a document and an entry, and at its end all that was ever saved must be there.
 */
@Tag("slow")
class ColdStartFaultsTest {
    private interface Harm {
        void apply() throws IOException;
    }

    @TempDir
    private Path root;

    private TestCluster cluster;
    private final List<Long> ledgers = new ArrayList<>();

    @BeforeEach
    void create() {
        cluster = new TestCluster(3, root.resolve("ours"), null);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneDamagedOldOrEmptyDiskLosesNothing() throws Exception {
        cluster.start(0, 1, 2);
        save();
        // A voter that has joined a running quorum has an empty snapshot beside the real one.
        assertNothingIsLost("the start");
        cluster.stop(2);
        Registry withoutIt = cluster.node(0).registry();
        answer(() -> withoutIt.read("document 0"));
        cluster.start(2);
        assertNothingIsLost("a restart");
        cluster.backUp(2);
        Path voter = cluster.data(2).resolve("voter");

        coldStart("a bit in the newest snapshot, and one in an entry", () -> {
            Path snapshot = Disks.newest(voter, "snapshot");
            Disks.flipBit(snapshot, Files.size(snapshot) / 2);
            for (Path file : cluster.files(2, "bookie")) {
                int entry = Disks.text(file).lastIndexOf("entry ");
                if (entry >= 0) {
                    Disks.flipBit(file, entry);
                }
            }
        });
        assertThat(cluster.data(2).resolve("voter.damaged")).isNotEmptyDirectory();
        coldStart("no newest snapshot, and a bit in every file of the bookie", () -> {
            Files.delete(Disks.newest(voter, "snapshot"));
            for (Path file : cluster.files(2, "bookie")) {
                Disks.flipBit(file, Disks.usedBytes(file) / 3);
            }
        });
        coldStart("half of the log, and half of every file of the bookie", () -> {
            Path log = Disks.newest(voter, "log");
            Disks.truncate(log, Disks.usedBytes(log) / 2);
            for (Path file : cluster.files(2, "bookie")) {
                Disks.truncate(file, Disks.usedBytes(file) / 2);
            }
        });
        coldStart("an old disk", () -> cluster.rollBack(2));
        coldStart("an empty disk", () -> Folders.delete(cluster.data(2)));
    }

    @Test
    void anotherClustersOrNodesFolderIsRefusedAndLeftAsItWas() throws Exception {
        // The same names and addresses, more elections, and other entries in ledgers of the same numbers.
        Path foreign;
        try (TestCluster other = new TestCluster(cluster.topology, root.resolve("theirs"), null)) {
            foreign = other.data(2);
            other.start(0, 1, 2);
            other.stop(0, 1, 2);
            other.start(0, 1, 2);
            Ledgers theirs = other.node(2).ledgers();
            answer(() -> theirs.create(new Ledgers.Author("log", 1), "host-1", "host-2"))
                    .append(new byte[1])
                    .join();
        }
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");

        // The whole folder, only the voter's, and only the bookie's.
        for (String part : List.of("", "voter", "bookie")) {
            cluster.stop(0, 1, 2);
            cluster.backUp(2);
            Disks.replace(cluster.data(2).resolve(part), foreign.resolve(part));
            cluster.launch(0, 1);
            assertRefused(2, "belongs to another cluster");
            cluster.rollBack(2);
            cluster.launch(2);
            assertNothingIsLost("a foreign folder " + part);
        }

        // A scrub replaces a damaged label, but must not put this cluster's on a folder that was swapped in.
        Path label = Path.of("voter", "label");
        byte[] own = Files.readAllBytes(cluster.data(2).resolve(label));
        Files.write(cluster.data(2).resolve(label), Files.readAllBytes(foreign.resolve(label)));
        assertThat(scrub(cluster.node(2))).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.node(2).failure()).isCompleted();
        Files.write(cluster.data(2).resolve(label), own);

        cluster.stop(0, 1, 2);
        swap(1, 2);
        assertRefused(1, "belongs to node host-2");
        assertRefused(2, "belongs to node host-1");
    }

    /** At its next start in its own cluster, the voter would put each of these folders in order. */
    @ParameterizedTest
    @ValueSource(strings = {"as it began to join", "as it had caught up", "between its manifest and its epoch"})
    void aForeignFolderIsLeftAsItWasWhereverItsVoterStopped(String stopped) throws Exception {
        Path foreign;
        try (TestCluster other = new TestCluster(cluster.topology, root.resolve("theirs"), null)) {
            foreign = other.data(2);
            other.start(0, 1, 2);
            Outcomes.await("their voter has caught up", () -> other.hasCopy(2));
        }
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        Path voter = cluster.data(2).resolve("voter");
        Disks.replace(cluster.data(2), foreign);
        switch (stopped) {
            case "as it began to join" -> new EarlierState(voter).startFromNothing(true);
            case "as it had caught up" ->
                Files.write(
                        Files.createDirectories(voter.resolveSibling("voter.old"))
                                .resolve("not-yet-replaced"),
                        new byte[0]);
            default -> Files.delete(VoterFiles.stateIn(voter).resolve("acceptedEpoch"));
        }
        Map<Path, Integer> before = Disks.fingerprint(cluster.data(2));

        // The voter reads its disk before there is a quorum that could refuse it.
        cluster.launch(2);
        cluster.awaitVoter(2);
        cluster.launch(0, 1);
        assertThat(cluster.refusal(2)).hasMessageContaining("belongs to another cluster");
        assertThat(Disks.fingerprint(cluster.data(2))).isEqualTo(before);
    }

    @Test
    void aVoterThatBeganToRejoinOnAFullDiskStillTakesPartInAColdStart() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        Outcomes.await("the voter has caught up", () -> cluster.hasCopy(2));
        cluster.stop(0, 1, 2);
        Path voter = cluster.data(2).resolve("voter");
        new EarlierState(voter).startFromNothing(true);
        // As on a full disk, this folder cannot be made.
        Files.createSymbolicLink(voter.resolveSibling("voter.view"), root.resolve("nowhere"));
        cluster.start(0, 1, 2);
        assertNothingIsLost("the cold start");
    }

    @Test
    void twoVotersStartBesideOneThatCannotWrite() throws Exception {
        leaveAWriteOnTwoDisks();
        cluster.rollBack(0);
        // Node 1 must lead. It has to repair an epoch, and as on a full disk, it cannot make these files.
        Path state = VoterFiles.stateIn(cluster.data(1).resolve("voter"));
        Files.writeString(state.resolve("acceptedEpoch"), "0");
        List<String> obstacles = List.of("acceptedEpoch.tmp", "acceptedEpoch.new", "unfinished-snapshot");
        for (String name : obstacles) {
            Files.createDirectory(state.resolve(name));
        }

        cluster.launch(0, 1, 2);
        Thread.sleep(8000);

        assertThat(cluster.hasStarted(0)).as("a start beside the full disk").isTrue();
        Registry registry = cluster.node(0).registry();
        assertThat(answer(() -> registry.read("only on two disks")).bytes()).hasSize(1);
        for (String name : obstacles) {
            Files.deleteIfExists(state.resolve(name));
        }
        assertNothingIsLost("space was freed");
    }

    @Test
    void theLaggingVoterTakesThePlaceOfOneThatReportsButNeverVotes() throws Exception {
        leaveAWriteOnTwoDisks();
        standInAsRunning(1, diskOf(0));

        cluster.start(0, 2);

        Registry registry = cluster.node(2).registry();
        assertThat(answer(() -> registry.read("only on two disks")).bytes()).hasSize(1);
    }

    @Test
    void butNotIfOnlyThatOneHasTheLastWrite() throws Exception {
        leaveAWriteOnTwoDisks();
        cluster.rollBack(0);
        standInAsRunning(1, diskOf(1));

        cluster.launch(0, 2);
        Thread.sleep(12_000);

        assertThat(List.of(0, 2)).noneMatch(cluster::hasStarted);
        cluster.start(1);
        Registry registry = cluster.node(2).registry();
        assertThat(answer(() -> registry.read("only on two disks")).bytes()).hasSize(1);
    }

    /** Node 2 lacks it, and so does the backup of node 0. */
    private void leaveAWriteOnTwoDisks() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(2);
        Registry withoutIt = cluster.node(0).registry();
        answer(() -> withoutIt.read("only on two disks"));
        cluster.backUp(0);
        answer(() -> withoutIt.write("only on two disks", new byte[1], Registry.ABSENT));
        cluster.stop(0, 1);
        for (int node = 0; node < 3; node++) {
            cluster.reboot(node);
        }
    }

    private ColdStart.Report diskOf(int node) throws Exception {
        cluster.launch(node);
        cluster.awaitVoter(node);
        ColdStart.Report report = cluster.reportOf(node);
        cluster.stop(node);
        return report;
    }

    private void standInAsRunning(int node, ColdStart.Report disk) {
        ColdStart.Report report = new ColdStart.Report(
                new Voters(cluster.topology).id(TestCluster.name(node)),
                ColdStart.State.LEADERLESS,
                disk.epoch(),
                disk.zxid(),
                disk.acceptedEpoch(),
                disk.cluster(),
                disk.retired(),
                disk.lineage());
        cluster.standIn(node, new Voter.Reply(report, Map.of(), VoterMemory.NO_TOKEN, 0));
    }

    @Test
    void aNodeThatOutlivesItsClusterStopsAndLeavesTheNextOneAlone() throws Exception {
        // A second node of a site is no voter.
        List<Topology.Site> sites = new ArrayList<>(cluster.topology.sites());
        Topology.Node extra = new Topology.Node("host-3", "localhost", TestCluster.freePorts(), 0);
        sites.set(0, sites.getFirst().withNodes(List.of(sites.getFirst().nodes().getFirst(), extra)));
        cluster.close();
        cluster = new TestCluster(new Topology(sites, cluster.topology.links(), null), root.resolve("ours"), null);
        cluster.start(0, 1, 2, 3);
        Storage leftover = cluster.node(3);
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Folders.delete(cluster.data(node));
        }
        cluster.start(0, 1, 2);

        assertThat(Outcomes.failure(leftover.registry().write("key", new byte[1], Registry.ABSENT)))
                .isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(leftover.failure().get(60, TimeUnit.SECONDS)).contains("another cluster has been founded");
    }

    @Test
    void aVoterThatStopsWhileItRejoinsKeepsItsEarlierState() throws Exception {
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");
        cluster.stop(2);
        Registry withoutIt = cluster.node(0).registry();
        answer(() -> withoutIt.read("document 0"));
        // Its port is taken, so it fails just after it has set its state aside.
        Topology.Node node = cluster.topology.node("host-2").orElseThrow();
        try (var _ = new ServerSocket(node.registryPort(), 1, InetAddress.getByName(node.host()))) {
            cluster.start(2);
            Outcomes.await(
                    "it starts from nothing", () -> Files.exists(cluster.data(2).resolve("voter.old")));
            cluster.stop(0, 1, 2);
        }
        Folders.delete(cluster.data(0));
        cluster.launch(0, 1, 2);
        assertNothingIsLost("an empty disk beside a start that was cut short");
    }

    @Test
    void aMajorityOfLostVotersWaitsAndAnIoErrorIsNoLoss() throws Exception {
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        Folders.delete(cluster.data(0));
        Path snapshot = Disks.newest(cluster.data(2).resolve("voter"), "snapshot");
        Disks.obstruct(snapshot);
        cluster.launch(0, 1, 2);
        cluster.awaitVoter(0);
        cluster.awaitVoter(1);
        Thread.sleep(2000);
        assertThat(List.of(0, 1, 2)).noneMatch(cluster::hasStarted);

        Disks.clear(snapshot);
        assertNothingIsLost("an I/O error beside an empty disk");
        assertThat(cluster.data(2).resolve("voter.damaged")).doesNotExist();
    }

    @Test
    void aBookieRefusesARegistryThatHasForgottenItsLedgers() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.backUp(node);
        }
        cluster.start(0, 1, 2);
        for (int round = 0; round < 20; round++) {
            save();
        }
        assertNothingIsLost("a restart");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Files.move(cluster.data(node), root.resolve("newest" + node));
            cluster.rollBack(node);
            cluster.reboot(node);
        }

        // A cluster that is rolled back as a whole cannot know. The first bookie that is not, does.
        cluster.start(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Storage storage = cluster.node(node);
            Outcomes.await("the voter has caught up", () -> scrub(storage) == null);
        }
        cluster.stop(2);
        Disks.replace(cluster.data(2).resolve("bookie"), root.resolve("newest2/bookie"));
        cluster.launch(2);
        assertThat(cluster.refusal(2)).hasMessageContaining("the registry has been rolled back");

        cluster.stop(0, 1);
        Disks.replace(cluster.data(0), root.resolve("newest0"));
        Disks.replace(cluster.data(1), root.resolve("newest1"));
        Disks.replace(cluster.data(2).resolve("voter"), root.resolve("newest2/voter"));
        cluster.launch(0, 1, 2);
        assertNothingIsLost("the newest disks were put back");
    }

    @Test
    void copiesThatArePutBackOnRunningMachinesDoNotStart() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.backUp(node);
        }
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("a restart");
        ColdStart.Report saved = cluster.reportOf(1);
        for (int node = 0; node < 3; node++) {
            cluster.awaitMemory(node, saved);
        }
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Files.move(cluster.data(node), root.resolve("newest" + node));
            cluster.rollBack(node);
        }
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.launch(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                cluster.awaitVoter(node);
            }
            Thread.sleep(1000);
            assertThat(List.of(0, 1, 2)).map(cluster::stateOf).containsOnly(ColdStart.State.WAITING);
            cluster.stop(0, 1, 2);
        }

        Disks.replace(cluster.data(0), root.resolve("newest0"));
        Disks.replace(cluster.data(1), root.resolve("newest1"));
        cluster.launch(0, 1, 2);
        assertNothingIsLost("two of the newest disks were put back");
    }

    /** Its voter and bookie may hold the only copies of what the registry has forgotten. */
    @Test
    void aNodeWhoseOtherFilesAreAheadOfTheRegistryLeavesItsStorageAsItWas() throws Exception {
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");
        cluster.stop(2);
        Registry withoutIt = cluster.node(0).registry();
        answer(() -> withoutIt.read("document 0"));
        cluster.ahead.add(2);
        assertRefused(2, "its files are ahead");
    }

    @Test
    void twoNewestDisksOutvoteAnOldCopyThatHasRun() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.backUp(node);
        }
        cluster.start(0, 1, 2);
        save();
        awaitBeats(3);
        assertNothingIsLost("a restart");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Files.move(cluster.data(node), root.resolve("newest" + node));
            cluster.rollBack(node);
            cluster.reboot(node);
        }
        while (epochIn(cluster.data(2))
                <= Math.max(epochIn(root.resolve("newest0")), epochIn(root.resolve("newest1")))) {
            cluster.start(0, 1, 2);
            Outcomes.await("the copy has run", () -> cluster.hasCopy(0) && cluster.hasCopy(1) && cluster.hasCopy(2));
            cluster.stop(0, 1, 2);
        }
        Disks.replace(cluster.data(0), root.resolve("newest0"));
        Disks.replace(cluster.data(1), root.resolve("newest1"));
        cluster.launch(0, 1, 2);
        assertNothingIsLost("two of the newest disks were put back");
    }

    /** The remedy that a rollback's messages name. The copy has run, and has been set aside by a join that was cut short. */
    @Test
    void aVoterWhoseNewestDiskIsGoneIsEmptiedOfBothItsStates() throws Exception {
        cluster.start(0, 1, 2);
        assertNothingIsLost("the start");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.backUp(node);
        }
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("a restart");
        cluster.stop(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            Files.move(cluster.data(node), root.resolve("newest" + node));
            cluster.rollBack(node);
            cluster.reboot(node);
        }
        cluster.start(0, 1, 2);
        Outcomes.await("the copy has run", () -> cluster.hasCopy(0) && cluster.hasCopy(1) && cluster.hasCopy(2));
        cluster.stop(0, 1, 2);
        Path voter = cluster.data(2).resolve("voter");
        EarlierState earlier = new EarlierState(voter);
        earlier.startFromNothing(true);

        Disks.replace(cluster.data(0), root.resolve("newest0"));
        Disks.replace(cluster.data(1), root.resolve("newest1"));
        cluster.reboot(0);
        cluster.reboot(1);
        Folders.delete(voter);
        assertThat(earlier.toTakeBack()).as("the copy, which would come back").isPresent();
        Folders.delete(voter.resolveSibling("voter.old"));
        cluster.launch(2);
        cluster.awaitVoter(2);
        assertThat(cluster.reportOf(2).zxid()).isZero();
        cluster.launch(0, 1);
        assertNothingIsLost("two of the newest disks were put back, and the third voter was emptied");
    }

    @Test
    void aScrubDropsWhatIsToBeReadFromThePageCache() throws Exception {
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");
        // A bookie that stops writes its entries to an entry log.
        cluster.stop(2);
        cluster.start(2);
        assertNothingIsLost("a restart");
        List<Path> dropped = new ArrayList<>();
        cluster.node(2).scrub(dropped::add);
        assertThat(dropped)
                .anyMatch(file -> file.getFileName().toString().startsWith("snapshot."))
                .anyMatch(file ->
                        file.toString().endsWith(".log") && Disks.text(file).contains("entry 0"))
                .noneMatch(file -> file.getFileName().toString().equalsIgnoreCase("lock"));
    }

    /** Without the repair, one intact voter of three would be left, and the cluster would wait for an operator. */
    @Test
    void aScrubRepairsARunningVoter() throws Exception {
        cluster.start(0, 1, 2);
        save();
        assertNothingIsLost("the start");
        Path voter = cluster.data(2).resolve("voter");
        Storage storage = cluster.node(2);
        assertThat(storage.scrub(_ -> {})).isPositive();
        Disks.flipBit(Disks.newest(voter, "snapshot"), 100);
        Disks.flipBit(Disks.newest(voter, "log"), 40);
        Files.delete(voter.resolve("label"));
        assertThat(scrub(storage)).isEqualTo(ErrorCode.CORRUPT);
        Outcomes.await("the voter is repaired", () -> {
            Outcomes.failure(storage.registry().read("moves the log on"));
            return scrub(storage) == null;
        });

        coldStart("an empty disk after a repair", () -> Folders.delete(cluster.data(0)));
    }

    private static long epochIn(Path data) throws IOException {
        return VoterCheck.readManifest(VoterFiles.stateIn(data.resolve("voter")))
                .currentEpoch();
    }

    /** Null if the scrub finds nothing wrong. */
    private static ErrorCode scrub(Storage storage) {
        try {
            storage.scrub(_ -> {});
            return null;
        } catch (TercetException finding) {
            return finding.code();
        }
    }

    private void coldStart(String fault, Harm harm) throws Exception {
        save();
        assertNothingIsLost("before " + fault);
        cluster.stop(0, 1, 2);
        harm.apply();
        // The last voter to come is the first to hear from all, and so gets the best chance to lead.
        cluster.launch(0, 1);
        cluster.awaitVoter(0);
        cluster.awaitVoter(1);
        cluster.launch(2);
        assertNothingIsLost(fault);
    }

    /** Two beats prove that the copies lack a write, whichever voter stops first. ForksTest has the closer cases. */
    private void awaitBeats(int beats) throws Exception {
        Registry registry = cluster.node(0).registry();
        long before = Lineage.of(answer(() -> registry.read(Lineage.KEY))).lastBeat();
        Outcomes.await(
                "the lineage has grown",
                () -> registry.read(Lineage.KEY)
                        .handle((found, _) -> found != null && Lineage.of(found).lastBeat() >= before + beats)
                        .join());
    }

    private void save() throws Exception {
        Storage storage = cluster.node(1);
        int round = ledgers.size();
        Ledgers.Writer writer =
                answer(() -> storage.ledgers().create(new Ledgers.Author("log", 1), "host-1", "host-2"));
        answer(() -> storage.ledgers().read("host-2", writer.id(), 0));
        writer.append(("entry " + round).getBytes(UTF_8)).join();
        answer(() -> storage.registry().write("document " + round, new byte[] {(byte) round}, Registry.ABSENT));
        ledgers.add(writer.id());
    }

    private void assertNothingIsLost(String fault) throws Exception {
        for (int node = 0; node < 3; node++) {
            Storage storage = cluster.node(node);
            Outcomes.await("the voter has caught up", () -> scrub(storage) == null);
            for (int round = 0; round < ledgers.size(); round++) {
                String key = "document " + round;
                assertThat(answer(() -> storage.registry().read(key)).bytes())
                        .as("%s at node %d after %s", key, node, fault)
                        .containsExactly(round);
            }
        }
        Ledgers reader = cluster.node(0).ledgers();
        for (int round = 0; round < ledgers.size(); round++) {
            long ledger = ledgers.get(round);
            byte[] saved = ("entry " + round).getBytes(UTF_8);
            assertThat(answer(() -> reader.read("host-1", ledger, 0)).bytes()).isEqualTo(saved);
            Ledgers.Entry harmed = answer(() -> reader.read("host-2", ledger, 0));
            if (harmed.presence() != Presence.UNSURE) {
                assertThat(harmed.bytes()).as("after %s", fault).isEqualTo(saved);
            }
        }
    }

    private void assertRefused(int node, String reason) throws Exception {
        List<Map<Path, Integer>> before = fingerprints(node);
        cluster.launch(node);
        assertThat(cluster.refusal(node))
                .isInstanceOfSatisfying(
                        TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining(reason);
        assertThat(fingerprints(node)).isEqualTo(before);
    }

    private List<Map<Path, Integer>> fingerprints(int node) {
        return List.of(
                Disks.fingerprint(cluster.data(node).resolve("voter")),
                Disks.fingerprint(cluster.data(node).resolve("bookie")));
    }

    private void swap(int one, int other) throws IOException {
        Files.move(cluster.data(one), root.resolve("swapping"));
        Files.move(cluster.data(other), cluster.data(one));
        Files.move(root.resolve("swapping"), cluster.data(other));
    }
}
