package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Move;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A duty moves between sites, and has more parts than a site fills at once. The links are configured as narrow, which
 * only throttles copies. So a part of this small graph takes tens of seconds, where a real one takes an hour.
 */
@Tag("slow")
class SlowMoveTest {
    private static final long FRESH_MILLIS = 15_000;
    private static final long MOVE_MILLIS = 900_000;

    private int duty = 1;
    private Cluster cluster;
    private World world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneNodeMayDieWhileARegionMoves() {
        start(5, 3, 6);
        int oldHome = plan().home(duty);
        takeRegion(bystanders().getFirst());

        killANodeMidwayAt(oldHome);

        assertFreshUntilAllHasMoved();
    }

    @Test
    void oneNodeMayDieWhileARestoredSiteCopiesItsDutyBack() {
        start(5, 3, 6);
        // Site a must stay out of it, since the test asks there.
        duty = plan().shadow(1) == 0 ? 2 : 1;
        world.machines(duty).forEach(Machine::wipe);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(duty)));
        cluster.await(status -> status.moves().isEmpty() && status.redundant(), MOVE_MILLIS);
        int oldHome = plan().home(duty);
        cluster.operate(operations -> operations.restore(cluster.topology.siteName(duty)));
        world.machines(duty).forEach(cluster::start);

        killANodeMidwayAt(oldHome);

        assertFreshUntilAllHasMoved();
    }

    @Test
    void aSecondChangeMidwayKeepsTFresh() {
        start(4, 2, 10);
        List<Integer> others = bystanders();

        takeRegion(others.get(0));
        takeRegion(others.get(1));

        assertFreshUntilAllHasMoved();
    }

    /** Every part keeps an intact copy, and the lanes keep every epoch. */
    @Test
    void aRetirementEndsTheWaitAlthoughAMoveWasUnderWayAndTheShadowWasBehind() {
        start(5, 2, 24);
        int target = chooseAMoveAfterWhichARetirementPicksANewShadow();
        int home = plan().home(duty);
        Machine behind = world.machines(plan().shadow(duty)).getLast();
        takeRegion(target);
        awaitACopiedPart();
        behind.kill();
        world.runFor(10_000);
        world.machines(home).forEach(Machine::wipe);
        world.runFor(5_000);
        cluster.start(behind);
        world.runFor(10_000);

        cluster.operate(operations -> operations.retire(cluster.topology.siteName(home)));

        long retiredMillis = world.nowMillis();
        cluster.await(status -> status.watermark() >= retiredMillis, 30_000);
        cluster.assertExact();
    }

    /** The load never stops, and adds to each change log faster than a move may copy it. */
    @Test
    void redundancyReturnsAfterARetirementUnderLoad() {
        start(5, 2, 8);
        world.machines(duty).forEach(Machine::wipe);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(duty)));

        List<Status.Move> seen = new ArrayList<>();
        long deadline = world.nowMillis() + 240_000;
        for (Status status = cluster.status(); !status.redundant(); status = cluster.status()) {
            assertThat(world.nowMillis())
                    .as("still waiting at %s", status.moves())
                    .isLessThan(deadline);
            seen.addAll(status.moves());
            cluster.grow(1);
        }

        assertThat(seen)
                .filteredOn(move -> move.started() && move.bytesLeft() > move.bytes() / 2)
                .allMatch(move -> move.waitsFor() != null);
        assertThat(seen).anyMatch(move -> String.valueOf(move.waitsFor()).startsWith("its turn at"));
        assertThat(seen)
                .filteredOn(move -> String.valueOf(move.waitsFor()).contains("catch up on the graph"))
                .anyMatch(move -> move.bytesLeft() > 0);

        cluster.assertExact();
    }

    /** Every record is a new edge, so the change logs never grow more slowly. */
    @Test
    @KnownBug(page = "moves-with-nothing-left", failsWith = "redundant under load")
    void alsoIfTheGraphNeverFillsUp() {
        start(4, 1, 8);
        world.machines(duty).forEach(Machine::wipe);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(duty)));

        Ingest ingest = cluster.call("a-1", Engine::ingest);
        Random random = new Random(1);
        for (int second = 0; second < 120 && !cluster.status().redundant(); second++) {
            Edges records = Edges.wrap(
                    random.longs(48_000, 100_000_000_000L, 500_000_000_000L).toArray());
            var _ = world.machine("a-1").start(() -> ingest.save(new Ingest.Batch(null, 0, records)));
            world.runFor(1_000);
        }

        assertThat(world.nowMillis() - cluster.status().watermark())
                .as("the age of T")
                .isLessThan(FRESH_MILLIS);
        boolean wasRedundant = cluster.status().redundant();
        // The bug lasts only as long as the load.
        cluster.await(Status::redundant, 240_000);
        assertThat(wasRedundant).as("redundant under load").isTrue();
    }

    private void start(int sites, int nodes, int parts) {
        Topology wide =
                Topologies.of(sites, nodes, Settings.DEFAULT.withParts(parts, 1).withEpochs(500, 1));
        List<Topology.Link> narrow = wide.links().stream()
                .map(link -> new Topology.Link(link.between(), link.roundTripMs(), 6.0 / parts))
                .toList();
        cluster = new Cluster(5, new Topology(wide.sites(), narrow, wide.settings()));
        world = cluster.world;
        for (int a = 0; a < sites; a++) {
            for (int b = 0; b < a; b++) {
                world.starveLink(a, b, 1_000);
            }
        }
        cluster.startAll().awaitWhole();
        cluster.fill(60);
    }

    /** It is a node that keeps the part there, once that site has become the shadow. */
    private void killANodeMidwayAt(int oldHome) {
        Part copied = awaitACopiedPart();
        moveOf(cluster.record(), copied).map(Move::goal).orElse(cluster.record().replicas(copied)).stream()
                .map(world::machine)
                .filter(machine -> machine.site() == oldHome)
                .findFirst()
                .orElseThrow()
                .kill();
    }

    private Part awaitACopiedPart() {
        cluster.await(_ -> !copiedParts().isEmpty(), MOVE_MILLIS);
        assertThat(copiedParts()).hasSizeLessThan(cluster.record().layout().parts());
        return copiedParts().getFirst();
    }

    private List<Part> copiedParts() {
        ClusterRecord record = cluster.record();
        return record.layout().partsOf(duty).stream()
                .filter(part -> moveOf(record, part).stream()
                        .allMatch(move -> move.filling().isEmpty()
                                && record.replicas(part).containsAll(move.goal())))
                .toList();
    }

    private static Optional<Move> moveOf(ClusterRecord record, Part part) {
        return record.pending().moves().stream()
                .filter(move -> move.part().equals(part))
                .findFirst();
    }

    private void assertFreshUntilAllHasMoved() {
        cluster.await(
                status -> {
                    assertThat(world.nowMillis() - status.watermark())
                            .as("the age of T")
                            .isLessThan(FRESH_MILLIS);
                    return status.moves().isEmpty() && status.redundant();
                },
                MOVE_MILLIS);
        cluster.grow(2);
        cluster.assertExact();
    }

    private int chooseAMoveAfterWhichARetirementPicksANewShadow() {
        Traffic traffic = Traffic.expected(cluster.topology);
        for (duty = 1; duty < cluster.topology.regions(); duty++) {
            for (int target : bystanders()) {
                List<Integer> seats =
                        cluster.record().territory().withSeat(duty, target).seats();
                Plan moving = Planner.atSeats(plan(), seats, cluster.topology, Set.of(), traffic);
                Plan retired = Planner.withoutSites(moving, cluster.topology, Set.of(duty), traffic);
                if (retired.shadow(duty) != plan().shadow(duty)) {
                    return target;
                }
            }
        }
        throw new IllegalStateException("there is no such move");
    }

    private void takeRegion(int site) {
        cluster.operate(
                operations -> operations.moveRegion(cluster.topology.siteName(duty), cluster.topology.siteName(site)));
    }

    /** The sites that have no replica of the duty. */
    private List<Integer> bystanders() {
        return IntStream.range(0, cluster.topology.sites().size())
                .filter(site -> site != plan().home(duty) && site != plan().shadow(duty))
                .boxed()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private Plan plan() {
        return cluster.record().layout().plan();
    }
}
