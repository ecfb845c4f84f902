package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole engines on the simulated runtime, through each kind of change, checked against a clique's known counts. */
@Tag("slow")
class EngineTest {
    private final Topology topology = Topologies.of(4, 3);
    private final World world = new World(11, topology).bootAll();
    private final Map<String, Engine> engines = new TreeMap<>();
    private final List<Long> members = new ArrayList<>();

    @BeforeEach
    void start() {
        IntStream.range(0, 4).forEach(site -> topology.nodeNames(site).forEach(this::startEngine));
        world.runFor(15_000);
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void listsTrianglesAtOneWatermarkWhileTheGraphGrows() {
        long stamp = growClique(12, "a-1", "b-2", "c-3");
        long number = members.get(5);
        List<Answers.Triangle> listed = new ArrayList<>();
        Answers.TrianglePage page = ask("d-1", answers -> answers.triangles(number, 7, null, Moment.atLeast(stamp)));
        while (page.next() != null) {
            listed.addAll(page.triangles());
            growClique(1, "a-2");
            String cursor = page.next();
            page = ask("b-1", answers -> answers.triangles(number, 7, cursor, Moment.LATEST));
        }
        listed.addAll(page.triangles());
        assertThat(listed)
                .hasSize(55)
                .doesNotHaveDuplicates()
                .allMatch(triangle -> members.subList(0, 12).containsAll(triangle.members()));
    }

    @Test
    void aForgedCursorIsRefusedOrListsTrueTriangles() {
        long stamp = growClique(8, "a-1");
        long number = members.get(3);
        String[] real = ask("a-1", answers -> answers.triangles(number, 2, null, Moment.atLeast(stamp)))
                .next()
                .split("-");
        List<String> odd =
                List.of("", "0", "1", "+7", "-1", "1y2p0ij32e8e7", "1y2p0ij32e8e8", "9ugxnorjlr", "\u0663", " ");
        Random random = new Random(1);
        Set<String> outcomes = new TreeSet<>();
        for (int round = 0; round < 200; round++) {
            String cursor = Stream.of(real)
                    .map(field -> random.nextInt(3) == 0 ? odd.get(random.nextInt(odd.size())) : field)
                    .collect(Collectors.joining("-"));
            try {
                assertThat(ask("b-1", answers -> answers.triangles(number, 5, cursor, new Moment(false, 0, null, 0)))
                                .triangles())
                        .allMatch(triangle -> members.containsAll(triangle.members()));
                outcomes.add("listed");
            } catch (TercetException refused) {
                outcomes.add(refused.code().id());
            }
        }
        assertThat(outcomes).containsExactly("bad_request", "history_gone", "listed", "watermark_behind");
    }

    @Test
    void aRingIsNotDrownedByTheNeighboursOfHubsThatMeet() {
        // More people than their tallies list as surges close 36 triangles each; a member of the ring closes 28.
        Edges crowd = new Edges(0);
        for (long hub = 100; hub < 112; hub++) {
            for (long person = 1_000_000; person < 1_005_000; person++) {
                crowd.add(hub, person);
            }
            for (long other = hub + 1; other < 112; other += 2) {
                crowd.add(hub, other);
            }
        }
        world.machine("a-1").call(() -> engines.get("a-1").ingest().save(new Ingest.Batch(null, 0, crowd)));
        long stamp = growClique(9, "a-1", "b-2", "c-3");
        assertThat(ask("d-2", answers -> answers.rings(30, 5, Moment.atLeast(stamp)))
                        .rings())
                .containsExactly(new Answers.Ring(members.stream().sorted().toList(), 84));
    }

    @Test
    void findsARingOnlyWithinItsWindow() {
        long stamp = growClique(9, "a-1", "b-2", "c-3");
        assertThat(ask("d-2", answers -> answers.rings(30, 5, Moment.atLeast(stamp)))
                        .rings())
                .containsExactly(new Answers.Ring(members.stream().sorted().toList(), 84));
        world.runFor(40_000);
        assertThat(ask("d-2", answers -> answers.rings(30, 5, Moment.LATEST)).rings())
                .isEmpty();
    }

    @Test
    void aNewPlanKeepsWhatTheLanesHaveDropped() {
        growClique(20, "a-1", "b-1", "c-1", "d-1");
        world.runFor(90_000);

        world.machine("b-2").run(() -> engines.get("b-2").operations().replan(null));
        growClique(5, "c-2");
        awaitWhole();

        assertExact(growClique(5, "d-3"));
    }

    @Test
    void aSiteIsRetiredAndAnEmptyOneTakesItsPlace() {
        growClique(20, "a-1", "b-1", "c-1", "d-1");
        world.runFor(90_000);
        growClique(3, "c-1");
        topology.nodeNames(2).forEach(name -> world.machine(name).wipe());
        world.runFor(10_000);
        world.machine("a-1").run(() -> engines.get("a-1").operations().retire("c"));
        awaitWhole();
        assertExact(growClique(5, "d-3"));

        for (String name : topology.nodeNames(2)) {
            world.machine(name).boot();
            startEngine(name);
        }
        world.machine("a-1").run(() -> engines.get("a-1").operations().restore("c"));
        awaitWhole();
        assertExact(growClique(5, "c-2"));
    }

    @Test
    void theWatermarkWaitsForARestoredSiteOnlyOnceItHasJoined() {
        growClique(10, "a-1", "b-1", "c-1", "d-1");
        world.machines(2).forEach(Machine::wipe);
        world.runFor(10_000);
        world.machine("a-1").run(() -> engines.get("a-1").operations().retire("c"));
        awaitWhole();

        world.machine("a-1").run(() -> engines.get("a-1").operations().restore("c"));
        world.runFor(30_000);
        assertThat(watermark()).isGreaterThan(world.nowMillis() - 3_000);
        assertExact(growClique(5, "d-3"));

        for (String name : topology.nodeNames(2)) {
            world.machine(name).boot();
            startEngine(name);
        }
        awaitWhole();
        assertExact(growClique(5, "c-2"));
        world.machines(2).forEach(Machine::losePower);
        long lostMillis = world.nowMillis();
        world.runFor(30_000);
        assertThat(watermark()).isLessThan(lostMillis + 2_000);
    }

    private long watermark() {
        return world.machine("a-1")
                .call(engines.get("a-1").operations()::status)
                .watermark();
    }

    @Test
    void totalsSurviveWhenOneReplicaIsDownAndTheOtherHasLostItsDisk() {
        growClique(20, "a-1", "b-1", "c-1", "d-1");
        world.runFor(40_000);
        world.machine("c-2").losePower();
        world.runFor(20_000);
        world.machine("c-3").wipe();
        world.machine("c-3").boot();
        startEngine("c-3");
        world.runFor(45_000);
        assertExact(growClique(5, "d-3"));
    }

    @Test
    void theOtherSitesCountOnWhileOneIsDown() {
        assertExact(growClique(10, "a-1", "b-1", "c-1", "d-1"));
        world.machines(2).forEach(Machine::losePower);
        long lostMillis = world.nowMillis();
        long stamp = 0;
        for (int round = 0; round < 4; round++) {
            world.runFor(12_000);
            stamp = growClique(4, "a-2", "b-2", "d-2");
        }
        world.runFor(3_000);

        Status status = world.machine("a-1").call(engines.get("a-1").operations()::status);
        assertThat(status.watermark()).isLessThanOrEqualTo(lostMillis);
        List<Long> counted = members.subList(0, 10);
        assertThat(ask("a-1", answers -> answers.subscribers(counted, Moment.LATEST))
                        .subscribers())
                .as("every subscriber at the frozen T")
                .allMatch(row -> row.contacts() == 9 && row.triangles() == 36);
        assertThat(ask("b-1", answers -> answers.surges(900, 20, Moment.LATEST)).subscribers())
                .hasSize(10);
        for (long number : counted) {
            assertThat(ask("d-1", answers -> answers.triangles(number, 100, null, Moment.LATEST))
                            .triangles())
                    .hasSize(36);
        }
        for (int site : List.of(0, 1, 3)) {
            assertThat(status.sites().get(site).counted()).isGreaterThanOrEqualTo(stamp);
        }
        assertThatThrownBy(() -> world.machine("a-1")
                        .call(() -> engines.get("a-1").ingest().stampOf("c", "feed", 1)))
                .hasMessageContaining("site c cannot tell");

        for (String name : topology.nodeNames(2)) {
            world.machine(name).boot();
            startEngine(name);
        }
        world.runFor(15_000);
        assertExact(growClique(3, "c-2"));
    }

    /** Its shadows count for it meanwhile, and its partner still leads its lanes. */
    @Test
    void theWatermarkDoesNotPassTheSecondLossOfASiteThatWasCatchingUp() {
        growClique(10, "a-1", "b-1", "c-1", "d-1");
        world.machines(2).forEach(Machine::losePower);
        world.runFor(20_000);
        for (String name : topology.nodeNames(2)) {
            world.machine(name).boot();
            world.machine(name).setSlowness(300);
            startEngine(name);
        }
        Supplier<Status> status =
                () -> world.machine("a-1").call(engines.get("a-1").operations()::status);
        while (!status.get().sites().get(2).reachable()) {
            world.runFor(100);
        }

        world.machines(2).forEach(Machine::losePower);
        long lostMillis = world.nowMillis();
        world.runFor(10_000);

        assertThat(status.get().watermark()).isLessThanOrEqualTo(lostMillis);
    }

    @Test
    void aReplicaWithAFullDiskDoesNotHoldUpARetirement() {
        long stamp = growClique(20, "a-1", "b-1", "c-1", "d-1");
        world.runFor(5_000);
        world.machines(2).forEach(Machine::losePower);
        world.machine("d-3").fillDisk(0);
        world.runFor(10_000);
        world.machine("a-1").run(() -> engines.get("a-1").operations().retire("c"));
        world.runFor(30_000);
        assertExact(stamp + 30_000);
    }

    private void startEngine(String name) {
        Platform platform = world.machine(name).platform();
        engines.put(name, new Engine(platform, topology, name));
        platform.scope().spawn("start", engines.get(name)::start);
    }

    private void awaitWhole() {
        Status status = null;
        for (int seconds = 0;
                seconds < 120
                        && (status == null
                                || !status.moves().isEmpty()
                                || !status.redundant()
                                || status.state() != Status.State.FRESH);
                seconds++) {
            world.runFor(1_000);
            status = world.machine("a-1")
                    .call(() -> engines.get("a-1").operations().status());
        }
        assertThat(status.moves()).isEmpty();
        assertThat(status.repairs()).isEmpty();
    }

    /** Each new member's edges are sent, with those of the one before again, to the next of the nodes. */
    private long growClique(int more, String... nodes) {
        long stamp = 0;
        for (int i = 0; i < more; i++) {
            members.add((1 + members.size() % 5) * 1_000L + members.size());
            Edges edges = new Edges(0);
            for (long newer : members.subList(Math.max(0, members.size() - 2), members.size())) {
                members.forEach(other -> edges.add(newer, other));
            }
            String node = nodes[i % nodes.length];
            stamp = Math.max(
                    stamp,
                    world.machine(node)
                            .call(() -> engines.get(node).ingest().save(new Ingest.Batch(null, 0, edges)))
                            .stamp());
        }
        return stamp;
    }

    private void assertExact(long stamp) {
        long n = members.size();
        Answers.Count count = ask("b-3", answers -> answers.count(Moment.atLeast(stamp)));
        assertThat(count)
                .extracting(Answers.Count::triangles, Answers.Count::edges)
                .containsExactly(n * (n - 1) * (n - 2) / 6, n * (n - 1) / 2);
        assertThat(ask("d-2", answers -> answers.subscribers(members, Moment.atLeast(stamp)))
                        .subscribers())
                .allMatch(row -> row.contacts() == n - 1 && row.triangles() == (n - 1) * (n - 2) / 2);
    }

    private <T> T ask(String node, Function<Answers, T> question) {
        Machine machine = world.machine(node);
        return machine.call(() -> question.apply(engines.get(node).answers()));
    }
}
