package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Several faults at once, drawn from a seed. */
@Tag("slow")
class CombinedFaultsTest {
    static LongStream seeds() {
        // Set -Dseeds to try more faults after a change to the store; it is unset to keep the test short. The gain was
        // not measured, and no journal entry or page in docs/ covers the option here.
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    /** A missing or misplaced fsync shows as a replica that cannot load by itself what it had reported. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasReportedDurableSurvivesAPowerCutOnASlowDisk(long seed) {
        Random random = new Random(seed);
        try (Rig rig = new Rig(seed, true).start()) {
            Machine machine = rig.machine("a-2");
            for (int round = 0; round < 4; round++) {
                machine.disk().slowFileSyncs(random.nextInt(1, 400));
                rig.world.runFor(random.nextInt(8_000));
                machine.losePowerAtWrite(random.nextInt(1, 200));
                long[] durable = {0};
                rig.await("the power is cut", () -> {
                    durable[0] = Math.max(
                            durable[0], machine.isUp() ? rig.store("a-2").durable() : 0);
                    return !machine.isUp();
                });
                machine.isolate();
                machine.disk().heal();
                rig.setArchiving(false);
                rig.boot("a-2");
                rig.await("it is whole without help", rig.store("a-2")::isWhole);
                assertThat(rig.store("a-2").position()).isGreaterThanOrEqualTo(durable[0]);
                rig.assertExact("a-2");
                machine.reconnect();
                rig.setArchiving(true);
                rig.assertAllExact();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoReplicasAreHarmedAndThenAllLosePower(long seed) {
        Random random = new Random(seed);
        try (Rig rig = new Rig(seed, seed % 4 != 0)) {
            Rig.REPLICAS.forEach(name -> rig.machine(name).setMemoryBytes(64_000L << random.nextInt(6)));
            rig.start().world.runFor(random.nextInt(20_000));
            for (int round = 0; round < 2; round++) {
                List<String> names = new ArrayList<>(Rig.REPLICAS);
                Collections.shuffle(names, random);
                Machine.Backup old = rig.machine(names.getFirst()).backUp();
                rig.world.runFor(random.nextInt(5_000, 25_000));
                // The third replica must have all that the lanes have dropped.
                rig.assertAllExact();
                rig.setArchiving(false);
                rig.await(
                        "the third is durable", () -> rig.store(names.getLast()).durable() >= rig.archived());
                if (random.nextBoolean()) {
                    rig.machine(names.getFirst()).rollBack(old);
                    rig.boot(names.getFirst());
                } else {
                    harm(rig, names.getFirst(), random);
                }
                harm(rig, names.get(1), random);
                rig.world.runFor(random.nextInt(8_000));
                rig.world.machines().forEach(Machine::losePower);
                rig.setArchiving(true);
                rig.start().assertAllExact();
            }
        }
    }

    private static void harm(Rig rig, String name, Random random) {
        Machine machine = rig.machine(name);
        switch (random.nextInt(3)) {
            case 0 -> machine.wipe();
            case 1 -> machine.corrupt();
            default -> machine.disk().damageFiles();
        }
        if (!machine.isUp()) {
            rig.boot(name);
        }
    }
}
