package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rival writers, frequent rolls and a fault every few seconds. All that any of them confirmed must be in the final log.
 */
@Tag("slow")
class LogFaultsTest {
    // Set -Dseeds and -DfirstSeed to try more faults after a change here; they are unset to keep the test short. The
    // gain was not measured (journal/log.md).
    private static final int SEEDS = Integer.getInteger("seeds", 21);
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 1);

    private final List<Long> confirmed = new ArrayList<>();
    private long nextMark;
    private long lastTerm;

    static IntStream seeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasConfirmedStaysOnceAndInOrder(int seed) {
        try (Writers writers = new Writers(seed, Topologies.of(3, 2))) {
            // The later seeds take the shortcut, as lanes do, by a term that may be out of date.
            writers.guessedTerm = () -> seed > 15 ? lastTerm : 0;
            writers.rolling = new ReplicatedLog.Rolling(300, 1 << 20);
            World world = writers.world;
            RandomGenerator random = world.random();
            // One disk, the same all along, may go back in time: two copies promise no more without time to repair.
            Machine unlucky = world.machines().get(random.nextInt(4));
            Machine.Backup backup = unlucky.backUp();
            for (int round = 0; round < 25; round++) {
                writers.startTakeover(world.machines().get(random.nextInt(4)).name())
                        .thenAccept(this::keepWriting);
                world.runFor(random.nextLong(2_500));
                Machine machine = world.machines().get(random.nextInt(6));
                switch (random.nextInt(11)) {
                    case 0 -> machine.losePower();
                    case 1 -> machine.pause();
                    case 2 -> machine.isolate();
                    case 3 -> world.cutSite(machine.site());
                    case 4 -> world.cutOneWay(machine.site(), (machine.site() + 1) % 3);
                    case 5 -> world.machines().forEach(Machine::kill);
                    case 6, 8, 9 -> unlucky.rollBack(backup);
                    case 7 -> unlucky.corrupt();
                    default -> backup = unlucky.backUp();
                }
                if (!unlucky.isUp() && random.nextBoolean()) {
                    writers.boot(unlucky);
                }
                writers.startTakeover(world.machines().get(random.nextInt(4)).name())
                        .thenAccept(this::keepWriting);
                world.runFor(random.nextLong(3_000));
                world.heal();
                world.machines().stream().filter(down -> !down.isUp()).forEach(writers::boot);
                machine.resume();
            }
            world.runFor(30_000);
            world.machines().forEach(writers::boot);
            world.runFor(5_000);
            List<Long> marks = writers.marks(writers.takeOver("a-1"), 0);
            assertThat(confirmed).hasSizeGreaterThan(50);
            assertThat(marks).isSorted().doesNotHaveDuplicates();
            assertThat(new TreeSet<>(marks).containsAll(confirmed))
                    .as("nothing confirmed is lost")
                    .isTrue();
        }
    }

    private void keepWriting(Writers.Writer writer) {
        lastTerm = writer.log().term();
        writer.platform().scope().spawn("write", () -> {
            for (int written = 0; written < 150 && !writer.log().isClosed(); written++) {
                writer.append(nextMark++).thenAccept(record -> confirmed.add(record.mark()));
                writer.platform().scheduler().sleep(30);
            }
        });
    }
}
