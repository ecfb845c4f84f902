package dev.tercet.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Sections;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochLogTest {
    private static Chunk chunk(long epoch) {
        byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(epoch).array();
        return new Chunk(epoch, List.of(new Chunk.Item(epoch, Sections.of(1, body, body.length))));
    }

    private static EpochLog open(Machine machine) {
        return new EpochLog(machine.platform().scheduler(), machine.platform().disk(), "log", 0);
    }

    private static List<Long> epochs(EpochLog log) {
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

    @Test
    void powerLossKeepsAllThatWasSyncedAndLeavesNoGap() {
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
                    assertThat(log.through()).isGreaterThanOrEqualTo(60);
                    log.append(chunk(log.through() + 3));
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
    void aMissingFileIsDamageAndATrimmedOneIsNot() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            machine.run(() -> {
                EpochLog log = open(machine);
                LongStream.rangeClosed(1, 13_000).forEach(epoch -> log.append(chunk(epoch)));
                log.trim(5_000);
                assertThat(epochs(log)).startsWith(4_097L).endsWith(13_000L).hasSize(13_000 - 4_096);
                assertThatThrownBy(() -> log.read(0, 1)).hasMessageContaining("starts after");

                machine.platform().disk().delete("log/8192");
                assertThatThrownBy(() -> epochs(open(machine))).hasMessageContaining("does not end with");
            });
        }
    }
}
