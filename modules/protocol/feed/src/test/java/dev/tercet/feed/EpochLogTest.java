package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Sections;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochLogTest {
    private static final Tuning CRAMPED = Tuning.from(Draw.random(new SplittableRandom(1), true));

    static Chunk chunk(long epoch) {
        byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(epoch).array();
        return new Chunk(epoch, List.of(new Chunk.Item(epoch, Sections.of(1, body, body.length))));
    }

    private static EpochLog open(Machine machine) {
        return new EpochLog(machine.platform(), "log", 0);
    }

    static List<Long> epochs(EpochLog log) {
        List<Long> epochs = new ArrayList<>();
        for (long cursor = log.start(); cursor < log.through(); ) {
            Chunk chunk = log.read(cursor, 1_000);
            chunk.items().forEach(item -> {
                assertThat(item.payload())
                        .isEqualTo(chunk(item.epoch()).items().getFirst().payload());
                epochs.add(item.epoch());
            });
            cursor = chunk.through();
        }
        return epochs;
    }

    /** Large payloads are written apart from their headers. */
    @Test
    void largeAndSmallEpochsAreReadBackBeforeAndAfterARestart() {
        byte[] body = new byte[200_000];
        new SplittableRandom(1).nextBytes(body);
        byte[] large = Sections.of(1, body, body.length);
        Chunk.Item small = chunk(2).items().getFirst();
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            machine.run(() -> {
                EpochLog log = open(machine);
                log.append(new Chunk(30, List.of(new Chunk.Item(1, large), small, new Chunk.Item(4, large))));
                log.append(chunk(31));
                for (EpochLog reader : List.of(log, open(machine))) {
                    assertThat(reader.read(0, 1 << 20).items())
                            .extracting(Chunk.Item::payload)
                            .containsExactly(
                                    large,
                                    small.payload(),
                                    large,
                                    chunk(31).items().getFirst().payload());
                }
            });
        }
    }

    @Test
    void powerLossKeepsAllThatWasSyncedAndHidesNoGap() {
        for (long seed = 0; seed < 50; seed++) {
            try (World world = new World(seed, Topologies.of(2, 1)).bootAll()) {
                Machine machine = world.machine("a-1");
                machine.run(() -> {
                    EpochLog log = open(machine);
                    LongStream.rangeClosed(1, 20).forEach(i -> log.append(chunk(3 * i)));
                    log.sync();
                    LongStream.rangeClosed(21, 40).forEach(i -> log.append(chunk(3 * i)));
                });
                machine.losePower();
                machine.boot();
                machine.run(() -> {
                    EpochLog log = open(machine);
                    assertThat(log.durable()).isGreaterThanOrEqualTo(60);
                    log.append(chunk(log.through() + 3));
                    new LogRepair(machine.platform(), log).fillGaps(gap -> Patch.of(gap, chunk(gap.after() + 3)));
                    assertThat(epochs(log))
                            .isEqualTo(LongStream.rangeClosed(1, log.through() / 3)
                                    .map(i -> 3 * i)
                                    .boxed()
                                    .toList());
                });
            }
        }
    }

    @Test
    void whatIsCalledDurableSurvivesAPowerLossInEveryFileAndAfterARestart() {
        for (long seed = 0; seed < 20; seed++) {
            try (World world = new World(seed, Topologies.of(2, 1)).bootAll()) {
                Machine machine = world.machine("a-1");
                machine.run(() -> {
                    EpochLog log = new EpochLog(withSmallFiles(machine), "log", 0);
                    LongStream.rangeClosed(1, 130).forEach(epoch -> log.append(chunk(epoch)));
                });
                // A killed process leaves its unsynced bytes in the page cache, where the next one finds them.
                machine.boot();
                assertThat(machine.call(() -> open(machine).durable())).isEqualTo(130);

                machine.losePower();
                machine.boot();
                assertThat(machine.call(() -> epochs(open(machine)))).hasSize(130);
            }
        }
    }

    @Test
    void whatACancelledAppendLeftInAFileIsNeverRead() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            EpochLog log = machine.call(() -> open(machine));
            machine.run(() -> log.append(chunk(1)));
            int size = machine.disk().read("log/0").length;
            try (Scope writer = machine.platform().scope().child()) {
                writer.spawn("append", () -> log.append(chunk(2)));
                assertThat(world.runUntil(() -> machine.disk().read("log/0").length > size, 1_000))
                        .isTrue();
            }
            machine.run(() -> {
                log.endFileBegunBefore(1);
                log.verify(_ -> {});
                assertThat(log.through()).isEqualTo(1);
                assertThat(epochs(log)).containsExactly(1L);

                log.append(chunk(2));
                assertThat(epochs(log)).containsExactly(1L, 2L);
            });
        }
    }

    @Test
    void aMissingFileIsDamageAndATrimmedOneIsNot() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            machine.run(() -> {
                EpochLog log = new EpochLog(withSmallFiles(machine), "log", 0);
                LongStream.rangeClosed(1, 130).forEach(epoch -> log.append(chunk(epoch)));
                log.trim(50);
                assertThat(epochs(log)).startsWith(38L).endsWith(130L).hasSize(130 - 37);
                assertThatThrownBy(() -> log.read(0, 1)).hasMessageContaining("starts after");

                machine.platform().disk().delete("log/74");
                EpochLog reopened = new EpochLog(machine.platform(), "log", 37);
                assertThatThrownBy(() -> epochs(reopened)).hasMessageContaining("damaged after epoch 74");
                assertThat(reopened.gaps()).containsExactly(new Gap(74, 111));
                assertThat(reopened.durable()).isEqualTo(74);
            });
        }
    }

    /** A log that holds something in every epoch once began a new file every seven minutes, however small they were. */
    @Test
    void theNumberOfFilesGrowsWithTheBytesAndNotWithTime() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            machine.run(() -> {
                EpochLog log = open(machine);
                LongStream.rangeClosed(1, 36_000).forEach(epoch -> log.append(chunk(epoch)));
                assertThat(epochs(open(machine))).hasSize(36_000);
            });
            assertThat(machine.disk().files()).hasSize(1);
        }
    }

    @Test
    void openingALogReadsOnlyItsLastFile() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            machine.run(() -> {
                EpochLog log = new EpochLog(withSmallFiles(machine), "log", 0);
                LongStream.rangeClosed(1, 130).forEach(epoch -> log.append(chunk(epoch)));
            });
            // On this disk, which nothing retries, reading a spoiled sector throws.
            List.of("log/0", "log/37", "log/74").forEach(path -> machine.disk().spoilSector(path, 0));
            assertThat(machine.call(() -> open(machine).through())).isEqualTo(130);
        }
    }

    /** Each file takes 37 of the tests' records. */
    static Platform withSmallFiles(Machine machine) {
        return machine.platform().withTuning(CRAMPED);
    }
}
