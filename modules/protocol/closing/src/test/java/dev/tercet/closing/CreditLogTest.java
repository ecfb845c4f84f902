package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.feed.Chunk;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Homes;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Sections;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site is away, so nothing is archived and the credits pile up. */
class CreditLogTest {
    private static final Topology TOPOLOGY = Topologies.of(2, 1);
    private static final long FIRST = 1_000;

    private final List<String> differences = new ArrayList<>();

    /** Its team rewinds to where a leader's credits end, and holds all that it undoes in memory. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPowerLossCostsOnlyTheCreditsThatWereInMemory(long seed) {
        ClusterRecord record = record();
        long inMemory = record.epochs(Tuning.SHIPPED.closing().creditMemoryMillis) + 1;
        long last = FIRST + 10 * inMemory;
        try (World world = new World(seed, TOPOLOGY)) {
            Machine machine = world.machine("a-1");
            CreditLog before = open(machine, record);
            machine.run(() -> {
                for (long epoch = FIRST + 1; epoch <= last; epoch++) {
                    before.append(
                            epoch - 1,
                            new Chunk(epoch, List.of(new Chunk.Item(epoch, Sections.of(0, new byte[40], 40)))));
                }
            });
            world.runFor(1_000);
            machine.losePower();
            assertThat(open(machine, record).through()).isBetween(last - inMemory, last);
        }
    }

    @Test
    void underAHeavyLoadThatIsOnlyAFewSeconds() {
        ClusterRecord record = record();
        long last = FIRST + record.epochs(12_000);
        try (World world = new World(1, TOPOLOGY)) {
            Machine machine = world.machine("a-1");
            CreditLog before = open(machine, record);
            byte[] credits = Sections.of(0, new byte[100_000], 100_000);
            machine.run(() -> LongStream.rangeClosed(FIRST + 1, last)
                    .forEach(epoch ->
                            before.append(epoch - 1, new Chunk(epoch, List.of(new Chunk.Item(epoch, credits))))));
            world.runFor(1_000);
            machine.losePower();
            assertThat(open(machine, record).through()).isBetween(last - record.epochs(3_500), last);
        }
    }

    /** So a sample checks the home site's credits, whichever of the two comes first. */
    @Test
    void creditsThatComeTwiceAreComparedByTheirSums() {
        ClusterRecord record = record();
        try (World world = new World(1, TOPOLOGY)) {
            Machine machine = world.machine("a-1");
            CreditLog log = open(machine, record);
            machine.run(() -> {
                log.append(FIRST, chunk(FIRST + 1, credits(3)));
                log.append(FIRST, chunk(FIRST + 1, credits(3)));
                log.append(FIRST, chunk(FIRST + 1, Sections.select(List.of(credits(1), credits(2)), Sections.ALL)));
                assertThat(differences).isEmpty();

                log.append(FIRST, chunk(FIRST + 1, credits(4)));
                assertThat(differences).hasSize(1);
                log.append(FIRST, Chunk.empty(FIRST + 2));
                assertThat(differences).hasSize(2);
                assertThat(log.through()).isEqualTo(FIRST + 2);
            });
        }
    }

    private static Chunk chunk(long epoch, byte[] payload) {
        return new Chunk(epoch, List.of(new Chunk.Item(epoch, payload)));
    }

    private static byte[] credits(int triangles) {
        Credits closed = Credits.of(triangles, 0, new long[] {1_000_001}, new long[] {triangles}, new int[1]);
        return new CreditCodec(new Homes(TOPOLOGY, 7), 7, 1)
                .split(closed, Credits.NONE)
                .getFirst();
    }

    private CreditLog open(Machine machine, ClusterRecord record) {
        Platform platform = machine.boot();
        return machine.call(() -> {
            Membership membership = new Membership(platform, machine.name(), 1, record, Progress.initial(record));
            CreditLog log = new CreditLog(
                    platform,
                    platform.scope(),
                    membership.state(),
                    new CreditFiles(platform, platform.scope(), "credits", 1),
                    differences::add);
            log.open();
            return log;
        });
    }

    private static ClusterRecord record() {
        Plan plan = new Plan(
                Collections.nCopies(Regions.triples(2), 0),
                List.of(0, 1),
                List.of(1, 0),
                List.of(List.of(1), List.of(0)));
        Layout layout = new Layout(plan, List.of(List.of(List.of("a-1", "b-1")), List.of(List.of())));
        return ClusterRecord.first(7, FIRST, TOPOLOGY, layout);
    }
}
