package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.Fitness;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Producers send and retry while one fault follows another. Every reply is then held against what the feeds gave. */
@Tag("slow")
class LaneFaultsTest {
    // Set -Dseeds and -DfirstSeed to try more faults after a change here; they are unset to keep the test short. With
    // 64 seeds this found a bug at seed 27 (journal/bugs/look-up-at-a-fenced-lane.md), but the gain was not otherwise
    // measured.
    private static final int SEEDS = Integer.getInteger("seeds", 7);
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 1);

    private static final class Sent {
        Ingest.Batch batch;
        int site;
        Long stamp;
        boolean inDoubt;
    }

    private final List<Sent> history = new ArrayList<>();
    private Cluster cluster;
    private World world;
    private boolean sending = true;

    static IntStream seeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void repliesMatchTheFeeds(int seed) {
        try (Cluster started = new Cluster(seed, Topologies.of(3, 2))) {
            cluster = started;
            world = started.world;
            for (int producer = 0; producer < 9; producer++) {
                int site = producer % 3;
                String name = producer < 6 ? "p" + producer : null;
                world.scope().spawn("producer", () -> produce(site, name));
            }
            for (int round = 0; round < 6; round++) {
                fault(seed > 5);
            }
            sending = false;
            world.runFor(25_000);
            cluster.awaitRedundant();
            assertThat(history.stream().filter(sent -> sent.stamp != null)).hasSizeGreaterThan(200);
            history.forEach(this::checkFeeds);
            history.stream()
                    .filter(sent -> sent.batch.producer() != null
                            && (sent.inDoubt || world.random().nextInt(20) == 0))
                    .forEach(this::checkMemory);
        }
    }

    private void produce(int site, String producer) {
        RandomGenerator random = world.random();
        while (sending) {
            Sent sent = new Sent();
            history.add(sent);
            sent.site = site;
            sent.batch = Cluster.batch(
                    producer, history.size(), random.nextInt(400) == 0 ? 100_000 : 1 + random.nextInt(60));
            do {
                attempt(sent, world.machines(site).get(random.nextInt(2)));
                world.scheduler().sleep(random.nextLong(500));
            } while (producer != null && random.nextInt(sent.stamp == null ? 2 : 8) == 0);
        }
    }

    private void attempt(Sent sent, Machine machine) {
        Platform process = machine.platform();
        if (!machine.isUp()) {
            return;
        }
        try {
            long stamp = world.scheduler()
                    .await(cluster.send(machine.name(), sent.batch), 30_000)
                    .stamp();
            assertThat(sent.stamp).as("the stamp of an earlier attempt").isIn(null, stamp);
            sent.stamp = stamp;
        } catch (TercetException failure) {
            assertThat(failure.code()).isNotEqualTo(ErrorCode.CONFLICT);
            boolean noReply = failure.code() == ErrorCode.NO_REPLY || !machine.isUp() || process != machine.platform();
            sent.inDoubt |= noReply || failure.code() == ErrorCode.IN_DOUBT;
        }
    }

    /** @param amidHandovers whether the fault comes while lanes leave the second nodes, or else the first ones */
    private void fault(boolean amidHandovers) {
        RandomGenerator random = world.random();
        Machine machine = world.machines().get(random.nextInt(6));
        int other = (machine.site() + 1 + random.nextInt(2)) % 3;
        long lengthMillis = random.nextLong(200, 9_000);
        world.runFor(random.nextLong(4_000));
        if (amidHandovers) {
            String stopping = random.nextBoolean() ? "-1" : "-2";
            cluster.nodes.forEach((name, node) -> node.membership()
                    .reporter()
                    .fitness(() -> name.endsWith(stopping) ? Fitness.STOPPING : Fitness.FIT));
            world.runFor(random.nextLong(1_000, 2_500));
        }
        switch (random.nextInt(10)) {
            case 0 -> machine.kill();
            case 1 -> machine.losePower();
            case 2 -> machine.pause();
            case 3 -> machine.isolate();
            case 4 -> world.cutSite(machine.site());
            case 5 -> world.cutOneWay(machine.site(), other);
            case 6 -> world.starveLink(machine.site(), other, 0.05);
            case 7 -> (random.nextBoolean() ? world.machines() : world.machines(other)).forEach(Machine::losePower);
            default -> {
                spoilDisk(machine, lengthMillis);
                return;
            }
        }
        world.runFor(lengthMillis);
        world.heal();
        world.machines().stream().filter(down -> !down.isUp()).forEach(cluster::boot);
        machine.resume();
    }

    /** Two copies outlive one bad disk at a time. */
    private void spoilDisk(Machine machine, long lengthMillis) {
        cluster.awaitRedundant();
        Machine.Backup backup = machine.backUp();
        world.runFor(lengthMillis);
        switch (world.random().nextInt(3)) {
            case 0 -> machine.rollBack(backup);
            case 1 -> machine.wipe();
            default -> machine.corrupt();
        }
        world.runFor(world.random().nextLong(3_000));
        cluster.boot(machine);
        cluster.awaitRedundant();
    }

    private void checkFeeds(Sent sent) {
        long number = sent.batch.sequence();
        List<Cluster.Sighting> seen = cluster.readers.get("a-1").batches.get(number);
        cluster.readers.forEach((node, reader) -> assertThat(reader.batches.get(number))
                .as("batch %d at %s", number, node)
                .isEqualTo(seen));
        if (sent.stamp == null && sent.inDoubt && seen != null) {
            sent.stamp = seen.getFirst().stamp();
        }
        assertThat(seen)
                .as("batch %d", number)
                .isEqualTo(
                        sent.stamp == null
                                ? null
                                : List.of(new Cluster.Sighting(
                                        sent.stamp, sent.batch.records().size())));
    }

    private void checkMemory(Sent sent) {
        String site = world.topology().siteName(sent.site);
        if (sent.stamp == null) {
            assertThat(Cluster.failureOf(() -> cluster.stampOf("b-2", site, sent.batch)))
                    .isEqualTo(ErrorCode.NOT_FOUND);
        } else {
            assertThat(cluster.stampOf("b-2", site, sent.batch)).isEqualTo(sent.stamp);
            assertThat(cluster.save(site + "-1", sent.batch)).isEqualTo(sent.stamp);
        }
    }
}
