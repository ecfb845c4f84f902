package dev.tercet.feed;

import static dev.tercet.feed.EpochLogTest.chunk;
import static dev.tercet.feed.EpochLogTest.epochs;
import static dev.tercet.feed.EpochLogTest.withSmallFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One log of 100 epochs in three files, which start after epochs 0, 37 and 74. */
class LogRepairTest {
    private static final int RECORD_BYTES = 41;
    private static final List<Long> ALL = LongStream.rangeClosed(1, 100).boxed().toList();
    private static final Function<Gap, Patch> INTACT_REPLICA = gap -> Patch.of(gap, chunk(gap.after() + 1));

    private final World world = new World(1, Topologies.of(2, 1)).bootAll();
    private final Machine machine = world.machine("a-1");
    private Machine.Backup intact;
    private EpochLog log;
    private LogRepair repair;

    @BeforeEach
    void write() {
        open();
        machine.run(() -> {
            ALL.forEach(epoch -> log.append(chunk(epoch)));
            log.sync();
        });
        intact = machine.backUp();
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void damageToAnyByteCostsOnlyItsRecord() {
        for (int offset = 0; offset < 37 * RECORD_BYTES; offset++) {
            machine.rollBack(intact);
            machine.disk().flipBit("log/37", offset);
            open();
            long epoch = 38 + offset / RECORD_BYTES;
            assertThat(log.gaps()).containsExactly(new Gap(epoch - 1, epoch));
        }
    }

    @Test
    void aRecordThatIsWrittenToTheWrongPlaceCostsOnlyTheOneThatItCovers() {
        byte[] bytes = machine.disk().read("log/37");
        System.arraycopy(bytes, 30 * RECORD_BYTES, bytes, 2 * RECORD_BYTES, RECORD_BYTES);
        machine.disk().write("log/37", bytes);
        open();
        assertThat(log.gaps()).containsExactly(new Gap(39, 40));

        fill(gap -> gap.after() == 39 ? INTACT_REPLICA.apply(gap) : Patch.NONE);
        assertWhole();
    }

    @Test
    void recordsAfterDamageToTheLastFileAreKept() {
        damage(80);
        open();
        machine.run(() -> log.append(chunk(101)));
        open();

        assertThat(log.through()).isEqualTo(101);
        assertThat(log.gaps()).containsExactly(new Gap(79, 80));
    }

    @Test
    void aFileThatIsCutShortWhileItIsWrittenHasAGap() {
        machine.disk().cutShort("log/74", 10 * RECORD_BYTES);
        machine.run(() -> {
            log.append(chunk(101));
            log.verify(_ -> {});
        });

        assertThat(log.gaps()).containsExactly(new Gap(84, 100));
    }

    @Test
    void whatCanBeHadIsKeptAndTheRestStaysAGap() {
        machine.disk().delete("log/0");
        open();

        fill(gap -> gap.after() == 10 ? Patch.askAgainAfter(12) : INTACT_REPLICA.apply(gap));
        open();
        assertThat(log.gaps()).containsExactly(new Gap(10, 12));

        fill(INTACT_REPLICA);
        assertWhole();
    }

    @Test
    void withoutAPatchNothingOnDiskChanges() {
        damage(50);
        open();
        byte[] before = machine.disk().read("log/37");

        fill(_ -> Patch.NONE);

        assertThat(machine.disk().files()).containsExactly("log/0", "log/37", "log/74");
        assertThat(machine.disk().read("log/37")).isEqualTo(before);
    }

    @Test
    void aFileThatWasSetAsideRepairsLaterDamage() {
        damage(50);
        open();
        fill(INTACT_REPLICA);
        damage(60);
        open();

        fill(repair::patch);

        assertWhole();
    }

    @Test
    void aFileWithoutALabelGivesPatchesOnlyToTheLogThatWroteIt() {
        machine.disk().write("set-aside/log/37/1", machine.disk().read("log/37"));
        machine.disk().write("set-aside/other/37/1", machine.disk().read("log/37"));
        machine.disk().delete("log/37");
        open();

        fill(repair::patch);
        assertWhole();

        Patch foreign = machine.call(() -> {
            EpochLog other = new EpochLog(machine.platform(), "other", 0, 1);
            return new LogRepair(machine.platform(), other).patch(new Gap(37, 74));
        });
        assertThat(foreign).isEqualTo(Patch.NONE);
    }

    @Test
    void damageDuringARepairIsRepairedToo() {
        damage(50);
        open();

        fill(gap -> {
            damage(60);
            return INTACT_REPLICA.apply(gap);
        });
        fill(INTACT_REPLICA);

        assertWhole();
    }

    @Test
    void aRepairThatRunsOutOfDiskLeavesNothingBehind() {
        damage(50);
        open();
        long before = machine.fileBytes();
        machine.fillDisk(1_000);

        assertThatThrownBy(() -> fill(INTACT_REPLICA)).isInstanceOf(TercetException.class);
        assertThat(machine.fileBytes()).isEqualTo(before);

        machine.freeDisk();
        fill(INTACT_REPLICA);
        assertWhole();
    }

    /** After the power cut, the other replicas have nothing but the one record that was damaged. */
    @Test
    void powerLossAtAnyMomentOfARepairLosesNoOtherRecord() {
        for (long epoch : List.of(5L, 50L, 90L)) {
            boolean wasCutShort = true;
            for (int writes = 1; wasCutShort; writes++) {
                machine.rollBack(intact);
                damage(epoch);
                open();
                machine.losePowerAtWrite(writes);
                machine.start(() -> {
                    repair.fillGaps(INTACT_REPLICA);
                    return epoch;
                });
                world.runFor(5_000);
                wasCutShort = !machine.isUp();

                open();
                fill(gap -> gap.after() == epoch - 1 ? INTACT_REPLICA.apply(gap) : repair.patch(gap));
                assertWhole();
            }
        }
    }

    /** A shorter log would hide the loss, where a gap shows it. Which unsynced files survive is a matter of chance. */
    @Test
    void powerLossWhileTheLastFileIsReplacedNeverShortensTheLog() {
        for (int attempt = 0; attempt < 200; attempt++) {
            machine.rollBack(intact);
            damage(90);
            open();
            machine.losePowerAtWrite(1 + attempt % 25);
            machine.start(() -> {
                repair.fillGaps(INTACT_REPLICA);
                return log;
            });
            world.runFor(5_000);

            open();
            assertThat(log.through()).isEqualTo(100);
        }
    }

    private void damage(long epoch) {
        long start = (epoch - 1) / 37 * 37;
        machine.disk().flipBit("log/" + start, (int) (epoch - start) * RECORD_BYTES - 1);
    }

    private void open() {
        machine.boot();
        machine.run(() -> {
            log = new EpochLog(withSmallFiles(machine), "log", 0);
            repair = new LogRepair(machine.platform(), log);
            log.verify(_ -> {});
        });
    }

    private void fill(Function<Gap, Patch> source) {
        machine.run(() -> repair.fillGaps(source));
    }

    private void assertWhole() {
        assertThat(log.gaps()).isEmpty();
        open();
        assertThat(log.durable()).isEqualTo(100);
        assertThat(machine.call(() -> epochs(log))).isEqualTo(ALL);
    }
}
