package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Damage to the files of tallies, at a time when the graphs no longer have the credits to make them again. */
@Tag("slow")
class TallyRepairTest {
    private static final List<String> SITE_B = List.of("b-2", "b-3");
    private static final List<String> HOSTS = List.of("a-2", "a-3", "b-2", "b-3", "c-2", "c-3");
    private static final long SCRUBBED_MILLIS = 40_000;

    private final Rig rig = new Rig(1);
    private final long start = rig.watermark();

    @BeforeEach
    void age() {
        rig.world.runFor(4_000L * Rig.HISTORY_S);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void theGlobalHistorySurvivesDamageToEveryCopy() {
        for (int host = 0; host < HOSTS.size(); host++) {
            damage(HOSTS.get(host), path -> path.contains("/history/"), (host + 1) / 8.0);
        }
        rig.world.runFor(SCRUBBED_MILLIS);

        HOSTS.stream()
                .filter(node -> !node.equals("b-2"))
                .forEach(node -> machine(node).kill());
        assertWholeHistoryAt("b-2");
        assertThat(machine("b-2").disk().files()).noneMatch(path -> path.endsWith(".damaged"));
        assertThat(count("b-2", Counter.TALLY_REBUILDS)).isZero();
    }

    @Test
    void theLastCopyOfTheGlobalHistoryOutlivesItsTable() {
        HOSTS.forEach(node -> machine(node).kill());
        for (String node : HOSTS) {
            DiskFaults disk = machine(node).disk();
            disk.files().stream()
                    .filter(path -> !node.equals("b-2") && path.contains("/history/"))
                    .forEach(disk::delete);
        }
        damage("b-2", path -> path.endsWith("/snapshot"), 0.5);
        HOSTS.forEach(rig::boot);
        rig.world.runFor(SCRUBBED_MILLIS);

        assertThat(count("b-2", Counter.TALLY_REBUILDS)).isPositive();
        HOSTS.stream()
                .filter(node -> !node.equals("c-3"))
                .forEach(node -> machine(node).kill());
        assertWholeHistoryAt("c-3");
    }

    @Test
    void replicasWithDamageInDifferentPlacesRepairEachOther() {
        // With T frozen nothing expires, so only a repair can get rid of the damage.
        machine("a-1").kill();
        rig.world.runFor(3_000);
        damage("b-2", path -> path.contains("/table/"), 0.05);
        damage("b-3", path -> path.contains("/table/"), 0.95);
        List.of("c-2", "c-3").forEach(node -> machine(node).kill());
        rig.world.runFor(SCRUBBED_MILLIS);
        for (String node : SITE_B) {
            assertThat(count(node, Counter.TALLY_FILE_REPAIRS)).isPositive();
            assertThat(count(node, Counter.TALLY_REBUILDS)).isZero();
        }

        machine("b-3").kill();
        rig.boot("b-2");
        rig.boot("a-1");
        rig.world.runFor(8_000);
        rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
        assertThat(count("b-2", Counter.TALLY_REBUILDS)).isZero();
    }

    @Test
    void replicasThatAreAllDamagedAtAColdStartPutTheirPiecesTogether() {
        HOSTS.forEach(node -> machine(node).kill());
        for (int host = 0; host < HOSTS.size(); host++) {
            damage(HOSTS.get(host), path -> path.contains("/table/"), (host + 0.5) / HOSTS.size());
        }
        HOSTS.forEach(rig::boot);
        rig.world.runFor(10_000);
        rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
        rig.checkAnswers("b-1", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
        rig.world.runFor(SCRUBBED_MILLIS);
        for (String node : HOSTS) {
            assertThat(count(node, Counter.TALLY_REBUILDS)).isPositive();
            assertThat(setAside(node, "tallies/")).isEmpty();
        }
    }

    @Test
    void whatIsSetAsideStaysUntilGoodCopiesAreAtTwoSites() {
        List.of("b-2", "c-2", "c-3").forEach(node -> machine(node).kill());
        damage("b-2", path -> path.endsWith("/snapshot"), 0.5);
        rig.boot("b-2");
        rig.world.runFor(SCRUBBED_MILLIS);
        assertThat(count("b-2", Counter.TALLY_COPIES)).isPositive();
        assertThat(setAside("b-2", "tallies/1-")).isNotEmpty();

        List.of("c-2", "c-3").forEach(rig::boot);
        rig.world.runFor(SCRUBBED_MILLIS);
        assertThat(setAside("b-2", "tallies/")).isEmpty();
    }

    /** The counts are still in memory, so only the history around that entry is lost. */
    @Test
    void anEntryThatEveryReplicaHasLostCostsNoCounts() {
        rig.freezeWatermark(true);
        rig.world.runFor(3_000);
        for (String node : HOSTS) {
            DiskFaults disk = machine(node).disk();
            disk.files().stream()
                    .filter(path -> path.contains("/log/"))
                    .forEach(path -> disk.flipBit(path, disk.read(path).length - 1));
        }
        rig.world.runFor(SCRUBBED_MILLIS);
        HOSTS.forEach(node -> machine(node).losePower());
        HOSTS.forEach(rig::boot);
        rig.freezeWatermark(false);
        rig.world.runFor(20_000);
        rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
    }

    @Test
    void damageToASpilledTableIsNeverServedAndCostsOnlyALoad() {
        rig.spill();
        HOSTS.forEach(rig::boot);
        rig.world.runFor(10_000);
        for (int round = 0; round < 4; round++) {
            SITE_B.forEach(node ->
                    assertThat(machine(node).disk().damageScratchFiles()).isPositive());
            rig.checkAnswers("b-1", Moment.asOf(rig.watermark()));
            rig.checkExport("b-1", Moment.asOf(rig.watermark()));
            rig.world.runFor(5_000);
        }

        List.of("c-2", "c-3").forEach(node -> machine(node).kill());
        rig.checkAnswers("b-1", Moment.asOf(rig.watermark()));
        for (String node : SITE_B) {
            assertThat(count(node, Counter.TALLY_RELOADS)).isPositive();
            assertThat(count(node, Counter.TALLY_REBUILDS)).isZero();
        }
    }

    private List<String> setAside(String node, String prefix) {
        return machine(node).disk().files().stream()
                .filter(path -> path.startsWith(prefix) && path.contains(".aside-"))
                .toList();
    }

    /** The page cache keeps good copies of files that the device has damaged, until the next power cut. */
    @Test
    void everyKindOfFileIsScrubbedFromTheDevice() {
        machine("a-1").kill();
        rig.world.runFor(3_000);
        damageBehindCache("a-2", "/snapshot");
        damageBehindCache("b-2", "/log/");
        damageBehindCache("c-2", "/history/");
        rig.world.runFor(SCRUBBED_MILLIS);

        assertThat(count("a-2", Counter.TALLY_FILE_REPAIRS)).isPositive();
        assertThat(count("b-2", Counter.TALLY_FILE_REPAIRS)).isPositive();
        assertThat(count("c-2", Counter.TALLY_HISTORY_FETCHES)).isPositive();
    }

    private void damageBehindCache(String node, String kind) {
        DiskFaults disk = machine(node).disk();
        disk.files().stream()
                .filter(path -> path.contains(kind) && disk.read(path).length > 0)
                .forEach(path -> disk.flipBitBehindCache(path, disk.read(path).length / 2));
    }

    private void damage(String node, Predicate<String> files, double where) {
        DiskFaults disk = machine(node).disk();
        List<String> paths = disk.files().stream()
                .filter(files)
                .filter(path -> disk.read(path).length > 0)
                .toList();
        assertThat(paths).isNotEmpty();
        paths.forEach(path -> disk.flipBit(path, (int) (disk.read(path).length * where)));
    }

    private void assertWholeHistoryAt(String node) {
        for (long stamp = start; stamp < start + 4_000L * Rig.HISTORY_S; stamp += 100) {
            Moment moment = Moment.asOf(stamp);
            Answers.Count count = rig.ask(node, answers -> answers.count(moment));
            assertThat(List.of(count.triangles(), count.edges())).isEqualTo(rig.counts(0, stamp));
        }
    }

    private long count(String node, Counter counter) {
        return machine(node).platform().counters().get(counter);
    }

    private Machine machine(String node) {
        return rig.world.machine(node);
    }
}
