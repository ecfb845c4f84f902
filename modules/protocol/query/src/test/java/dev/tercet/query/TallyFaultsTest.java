package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.TallyReport;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tallies under faults, judged by the answers. A replica has recovered when it can answer with the others dead. */
@Tag("slow")
@net.jqwik.api.Tag("slow")
class TallyFaultsTest {
    private static final long BEYOND_THE_LOG_MILLIS = 4_000L * Rig.HISTORY_S;

    enum Fault {
        KILL,
        POWER_LOSS,
        SHORT_OUTAGE,
        LONG_OUTAGE,
        EMPTY_DISK,
        OLD_DISK,
        FULL_DISK,
        POWER_LOSS_WHILE_COPYING
    }

    @Property(tries = 2, seed = "1", shrinking = ShrinkingMode.OFF)
    void aReplicaRecoversFromEachFault(@ForAll long seed) {
        for (Fault fault : Fault.values()) {
            try (Rig rig = new Rig(seed)) {
                long early = rig.watermark();
                inflict(rig, fault);
                rig.checkAnswers("a-1", Moment.LATEST);
                rig.world.runFor(5_000);
                List.of("b-3", "c-2", "c-3")
                        .forEach(node -> rig.world.machine(node).kill());
                rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
                rig.checkAnswers("b-1", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
                Answers.Count count = rig.ask("b-2", answers -> answers.count(Moment.asOf(early)));
                assertThat(List.of(count.triangles(), count.edges()))
                        .as("%s", fault)
                        .isEqualTo(rig.counts(0, early));
            }
        }
    }

    @Property(tries = 6, seed = "1", shrinking = ShrinkingMode.OFF)
    void aCorruptDiskNeverGivesAWrongAnswer(@ForAll long seed) {
        try (Rig rig = new Rig(seed)) {
            rig.world.runFor(BEYOND_THE_LOG_MILLIS);
            rig.world.machine("b-2").corrupt();
            rig.boot("b-2");
            for (int second = 0; second < Rig.HISTORY_S; second++) {
                rig.checkAnswers("b-2", Moment.LATEST);
                rig.checkAnswers("b-2", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
            }
            rig.world.runFor(3_500);
            long earlier = rig.progress().watermark();
            rig.world.runFor(1_500);
            // One that follows its twin waits for the other site's word, and so trails T a little.
            assertThat(rig.reports("b-2"))
                    .allMatch(report -> report.applied()
                            >= (report.follows() ? earlier : rig.progress().watermark()));
            assertThat(rig.reports("b-2"))
                    .allMatch(own -> Stream.of("b-2", "b-3")
                            .flatMap(node -> rig.reports(node).stream())
                            .anyMatch(here -> here.part().equals(own.part())
                                    && here.applied() >= rig.progress().watermark()));
            long due = rig.progress().watermark();
            rig.world.runFor(1_500);
            assertThat(rig.reports("b-2")).allMatch(report -> report.applied() >= due);
        }
    }

    /** Otherwise a dispute would be two against two, and nobody could tell which pair to empty. */
    @Example
    void aSecondTallyDoesNotTakeTheErrorOfItsTwin() {
        try (Rig rig = new Rig(1)) {
            Function<String, TallyReport> on = node -> rig.reports(node).stream()
                    .filter(report -> report.part().equals(new Part(1, 0)))
                    .findFirst()
                    .orElseThrow();
            rig.world.runFor(6_000);
            assertThat(on.apply("b-3").follows()).isTrue();

            rig.miscount("b-2");
            rig.world.runFor(300);
            rig.miscount("");
            rig.freezeWatermark(true);
            rig.world.runFor(3_000);

            assertThat(on.apply("b-3").follows()).isFalse();
            assertThat(on.apply("b-3").disagreesWith(on.apply("b-2"))).isTrue();
        }
    }

    @Property(tries = 4, seed = "1", shrinking = ShrinkingMode.OFF)
    void powerLossEverywhereLosesNothing(@ForAll long seed) {
        try (Rig rig = new Rig(seed)) {
            rig.world.runFor(rig.world.random().nextLong(BEYOND_THE_LOG_MILLIS));
            long before = rig.watermark();
            rig.world.machines().forEach(Machine::losePower);
            rig.world.machines().forEach(machine -> rig.boot(machine.name()));
            rig.world.runFor(6_000);
            rig.checkAnswers("c-2", Moment.atLeast(rig.world.nowMillis()));
            rig.checkAnswers("c-2", Moment.asOf(before));
        }
    }

    @Test
    void aSiteThatLosesItsDisksIsFilledFromTheOther() {
        try (Rig rig = new Rig(3)) {
            rig.world.runFor(BEYOND_THE_LOG_MILLIS);
            List.of("b-2", "b-3").forEach(node -> rig.world.machine(node).wipe());
            List.of("b-2", "b-3").forEach(rig::boot);
            rig.world.runFor(10_000);
            List.of("c-2", "c-3").forEach(node -> rig.world.machine(node).kill());
            rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
            rig.checkAnswers("b-1", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
        }
    }

    @Test
    void replicasWhoseOnlySourceIsDownSayThatTheyAreStuckAndWaitForIt() {
        try (Rig rig = new Rig(3)) {
            rig.world.runFor(5_000);
            List.of("c-2", "c-3").forEach(node -> rig.world.machine(node).kill());
            List.of("b-2", "b-3").forEach(node -> rig.world.machine(node).wipe());
            List.of("b-2", "b-3").forEach(rig::boot);
            rig.world.runFor(8_000);
            assertThat(rig.reports("b-2"))
                    .hasSize(3)
                    .allMatch(tally -> tally.stuck() == (tally.part().duty() == 1));
            assertThat(rig.reports("a-2")).hasSize(3).noneMatch(TallyReport::stuck);
            assertThatThrownBy(() -> rig.ask("a-1", answers -> answers.subscribers(Traffic.NUMBERS, Moment.LATEST)))
                    .hasMessageContaining("site b or site c");
            List.of("c-2", "c-3").forEach(rig::boot);
            rig.world.runFor(8_000);
            assertThat(rig.reports("b-2")).noneMatch(TallyReport::stuck);
            rig.checkAnswers("a-1", Moment.atLeast(rig.world.nowMillis()));
        }
    }

    @Test
    void aSnapshotThatHasLostItsLabelStillSuppliesItsSections() {
        try (Rig rig = new Rig(5, true)) {
            rig.world.runFor(BEYOND_THE_LOG_MILLIS);
            List<String> hosts = List.of("b-2", "b-3", "c-2", "c-3");
            hosts.forEach(node -> rig.world.machine(node).kill());
            List.of("c-2", "c-3").forEach(node -> rig.world.machine(node).wipe());
            DiskFaults first = rig.world.machine("b-2").disk();
            DiskFaults second = rig.world.machine("b-3").disk();
            for (String path : List.of("tallies/1-0/table/snapshot", "tallies/1-1/table/snapshot")) {
                IntStream.range(0, 100).forEach(offset -> first.flipBit(path, offset));
                second.flipBit(path, second.read(path).length - 1);
            }
            hosts.forEach(rig::boot);
            rig.world.runFor(15_000);
            assertThat(rig.world.machine("b-2").platform().counters().get(Counter.FILES_SET_ASIDE))
                    .isEqualTo(2);
            rig.checkAnswers("b-1", Moment.atLeast(rig.world.nowMillis()));
        }
    }

    @Test
    void theDiskHoldsLittleMoreThanTheHistory() {
        try (Rig rig = new Rig(4)) {
            rig.world.runFor(BEYOND_THE_LOG_MILLIS);
            long settled = rig.world.machine("a-2").fileBytes();
            rig.world.runFor(3 * BEYOND_THE_LOG_MILLIS);
            assertThat(rig.world.machine("a-2").fileBytes()).isLessThan(2 * settled);
        }
    }

    private static void inflict(Rig rig, Fault fault) {
        Machine machine = rig.world.machine("b-2");
        Machine.Backup backup = machine.backUp();
        rig.world.runFor(fault == Fault.SHORT_OUTAGE ? 1_000 : BEYOND_THE_LOG_MILLIS);
        switch (fault) {
            case KILL -> machine.kill();
            case POWER_LOSS -> {
                machine.losePowerAtWrite(1 + rig.world.random().nextInt(100));
                assertThat(rig.world.runUntil(() -> !machine.isUp(), 10_000)).isTrue();
            }
            case SHORT_OUTAGE, LONG_OUTAGE -> {
                machine.losePower();
                rig.world.runFor(fault == Fault.SHORT_OUTAGE ? 8_000 : BEYOND_THE_LOG_MILLIS);
            }
            case EMPTY_DISK -> machine.wipe();
            case OLD_DISK -> machine.rollBack(backup);
            case FULL_DISK -> {
                machine.fillDisk(100);
                rig.world.runFor(8_000);
                machine.freeDisk();
            }
            case POWER_LOSS_WHILE_COPYING -> {
                machine.wipe();
                rig.boot("b-2");
                machine.losePowerAtWrite(1 + rig.world.random().nextInt(600));
                assertThat(rig.world.runUntil(() -> !machine.isUp(), 30_000)).isTrue();
            }
        }
        if (!machine.isUp()) {
            rig.boot("b-2");
        }
    }
}
