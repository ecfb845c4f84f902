package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.NumberSearch;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever goes wrong around an erasure, the number leaves every file in time, and is not said to be gone before. */
@Tag("slow")
class PurgeTest {
    private static final long ERASED = NumberSearch.SUBSCRIBER;
    private static final long ERASURE_S = 300;
    private static final List<Long> OTHERS = List.of(101L, 102L, 103L, 201L, 202L, 203L, 301L, 302L);

    private final Cluster cluster = new Cluster(
            5,
            Topologies.of(
                    3, 2, new Settings(200, 1, null, 20, null).withParts(2, 2).withForgetting(0, ERASURE_S)));
    private final World world = cluster.world;

    @BeforeEach
    void raiseAnAlertAboutTheNumber() {
        cluster.startAll();
        world.machines().forEach(this::watchForRings);
        world.runFor(10_000);
        Edges ring = new Edges(0);
        for (long one : OTHERS) {
            ring.add(one, ERASED);
            OTHERS.forEach(other -> ring.add(one, other));
        }
        save(ring);
        world.runFor(65_000);
        cluster.call("b-1", engine -> engine.alerts().edit(1, new Alerts.Edit(null, null, "+" + ERASED, null), "kari"));
        cluster.call("b-1", engine -> engine.alerts().add(Alerts.ListName.WATCH, ERASED, "", "kari"));
        cluster.call("b-1", engine -> engine.alerts().add(Alerts.ListName.ALLOW, 999, "like " + ERASED, "kari"));
        for (String kind : List.of("/shards/", "/table/snapshot", "alerts/")) {
            assertThat(filesWithTheNumber()).anyMatch(path -> path.contains(kind));
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** One of the two also leads the lane. */
    @ParameterizedTest
    @ValueSource(strings = {"b-1", "b-2"})
    void theNodeThatTookTheErasureDiesOnceItIsSaved(String node) {
        long stamp = eraseAndDieOnceSaved(world.machine(node));
        world.runFor(20_000);
        restart(world.machine(node));

        assertPurgedInTime(stamp);
        assertThat(cluster.count(Counter.INTERRUPTED_ERASURES)).isOne();
        assertThat(cluster.call("a-1", engine -> engine.alerts().get(1)).alert().members())
                .isEqualTo(OTHERS);
    }

    /** By then the leader has had time to save the erasure's receipt, from which on a successor would not read it. */
    @Test
    void theLanesLeaderDiesTooBeforeItHasListedTheErasure() {
        String leader = cluster.status().buffers().stream()
                .filter(lane -> lane.lane().equals("b/0"))
                .findFirst()
                .orElseThrow()
                .node();
        long began = world.nowMillis();
        long stamp = eraseAndDieOnceSaved(world.machine(leader.equals("b-1") ? "b-2" : "b-1"));
        world.runFor(began + 4_500 - world.nowMillis());
        assertThat(listed()).isEmpty();
        world.machine(leader).losePower();
        world.runFor(20_000);
        world.machines(1).forEach(this::restart);

        assertPurgedInTime(stamp);
    }

    @Test
    void noNodeHasThePagesOfAlertsForAWhile() {
        Map<Machine, Map<String, byte[]>> pages = world.machines().stream()
                .collect(Collectors.toMap(
                        machine -> machine,
                        machine -> machine.disk().files().stream()
                                .filter(path -> path.startsWith("alerts/"))
                                .collect(Collectors.toMap(path -> path, machine.disk()::read))));
        pages.forEach((machine, files) -> files.keySet().forEach(machine.disk()::delete));
        assertThatThrownBy(this::erase).hasFieldOrPropertyWithValue("code", ErrorCode.IN_DOUBT);
        long stamp = stampOfTheErasure();

        world.runFor(1_000 * ERASURE_S);

        assertThat(listed()).containsExactly(stamp);
        assertThat(purge().purgedThrough()).isLessThan(stamp);
        assertThat(purge().holders())
                .filteredOn(holder -> holder.through() < stamp)
                .as("the lanes do not wait for the alerts")
                .hasSize(world.machines().size())
                .allMatch(holder -> holder.what().equals("alerts"));
        pages.forEach((machine, files) -> files.forEach(machine.disk()::write));
        assertPurgedInTime(stamp);
    }

    @Test
    void filesHaveLostTheirLabels() {
        Machine victim = world.machine("c-1");
        victim.kill();
        for (String path : victim.disk().files()) {
            byte[] bytes = victim.disk().read(path);
            if (NumberSearch.isIn(bytes) && !path.startsWith("alerts/")) {
                Arrays.fill(bytes, 0, Math.min(bytes.length / 2, 512), (byte) 1);
                victim.disk().write(path, bytes);
            }
        }
        restart(victim);
        long stamp = erase();
        assertThat(filesWithTheNumber()).anyMatch(path -> path.contains("set-aside/"));

        assertPurgedInTime(stamp);
    }

    @Test
    void filesStaySetAsideWhileRedundancyIsNotWhole() {
        world.machine("c-1").disk().write("set-aside/graphs/2-0/changes/7/1", new byte[1]);
        world.machine("b-1").kill();
        world.runFor(60_000);

        assertThat(world.machine("c-1").disk().files()).anyMatch(path -> path.startsWith("set-aside/"));
        assertThat(purge().holders()).contains(new Privacy.Holder("c-1", "files in set-aside/", 0));
    }

    @Test
    void filesAreDamagedAtTwoSites() {
        long stamp = erase();
        world.machine("a-2").disk().damageFiles();
        world.machine("c-1").wipe();
        restart(world.machine("c-1"));

        assertPurgedInTime(stamp);
    }

    @Test
    void aDiskIsRolledBackToBeforeTheErasure() {
        Machine victim = world.machine("b-2");
        Machine.Backup before = victim.backUp();
        long stamp = erase();
        assertPurgedInTime(stamp);
        victim.rollBack(before);
        restart(victim);

        assertPurgedInTime(stamp);
    }

    @Test
    void aSiteIsLostAndRetired() {
        long stamp = erase();
        world.machines(2).forEach(Machine::losePower);
        world.runFor(15_000);
        cluster.operate(operations -> operations.retire("c"));

        assertPurgedInTime(stamp);
    }

    @Test
    void partsMoveWhileASiteIsCutOff() {
        long stamp = erase();
        cluster.addNodes(0, 1);
        cluster.remove(world.machine("b-2"));
        world.cutSite(2);
        world.runFor(60_000);
        world.heal();

        assertPurgedInTime(stamp);
    }

    @Test
    void triplesChangeOwners() {
        cluster.operate(operations -> operations.reassign(ReassignTest.allTo("c")));
        world.runFor(15_000);

        assertPurgedInTime(erase());
    }

    /** Every part lists the hubs, and this one is still on that list when its last edge leaves. */
    @Test
    void itIsAHub() {
        for (long from : List.of(0L, 70_000L, 70_010L)) {
            Edges star = new Edges(0);
            LongStream.range(from, Math.max(70_000, from + 10)).forEach(i -> star.add(10_000_000 + i, ERASED));
            count(save(star));
        }

        assertPurgedInTime(erase());
    }

    /** Its replicas then keep a note of what counting has cost. */
    @Test
    void theClusterHasHadRealTraffic() {
        for (long batch = 0; batch < 30; batch++) {
            save(Edges.wrap(LongStream.range(4_000 * batch, 4_000 * (batch + 1))
                    .map(i -> 10_000_000 + i)
                    .toArray()));
            world.runFor(1_000);
        }
        assertThat(world.machine("a-1").disk().files()).anyMatch(path -> path.contains("/cost"));

        assertPurgedInTime(erase());
    }

    private long save(Edges records) {
        return cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, records)))
                .stamp();
    }

    private long erase() {
        return cluster.call("a-1", engine -> engine.privacy().erase(List.of(ERASED)))
                .end();
    }

    /** The node stops when it turns to the alerts. Returns the erasure's stamp. */
    private long eraseAndDieOnceSaved(Machine machine) {
        AtomicBoolean isSaved = new AtomicBoolean();
        world.onOpen(
                (opener, path) -> isSaved.compareAndSet(false, opener.equals(machine) && path.startsWith("alerts/")));
        Privacy privacy = cluster.call(machine.name(), Engine::privacy);
        CompletableFuture<Privacy.Receipt> reply = machine.start(() -> privacy.erase(List.of(ERASED)));
        assertThat(world.runUntil(isSaved::get, 3_000)).isTrue();
        machine.losePower();
        assertThat(reply).isNotCompleted();
        return stampOfTheErasure();
    }

    private long stampOfTheErasure() {
        long now = world.nowMillis() / 200 * 200;
        return LongStream.iterate(now - 5_000, stamp -> stamp < now + 3_000, stamp -> stamp + 200)
                .filter(stamp -> count(stamp).triangles() == 56)
                .findFirst()
                .orElseThrow();
    }

    /** The bound counts from now, since the cluster may only just have been put right. */
    private void assertPurgedInTime(long stamp) {
        long deadline = world.nowMillis() + 1_000 * ERASURE_S;
        for (Privacy.Purge purge; (purge = purge()).purgedThrough() < stamp; world.runFor(1_000)) {
            assertThat(world.nowMillis()).as("%s", purge).isLessThan(deadline);
        }
        assertThat(filesWithTheNumber()).isEmpty();
        assertThat(listed()).containsExactly(stamp);
        assertThat(count(world.nowMillis() - 5_000).triangles()).isEqualTo(56);
    }

    private Privacy.Purge purge() {
        return cluster.call("a-1", engine -> engine.privacy().purge());
    }

    private List<Long> listed() {
        Privacy.OrderPage page = cluster.call("a-1", engine -> engine.privacy().erasures(0, null));
        return page.erasures().stream()
                .filter(order -> order.fingerprints().contains(Privacy.fingerprint(page.salt(), ERASED)))
                .map(Privacy.Order::done)
                .toList();
    }

    private Answers.Count count(long stamp) {
        return cluster.call("a-1", engine -> engine.answers().count(new Moment(false, stamp, stamp, 60_000)));
    }

    private void restart(Machine machine) {
        cluster.start(machine);
        world.runFor(8_000);
        watchForRings(machine);
    }

    private void watchForRings(Machine machine) {
        cluster.call(machine.name(), engine -> {
            engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
            return true;
        });
    }

    /** Removed nodes and retired sites are the operator's to wipe. */
    private List<String> filesWithTheNumber() {
        return world.machines().stream()
                .filter(machine ->
                        cluster.record().topology().node(machine.name()).isPresent()
                                && !cluster.record().isGone(machine.name()))
                .flatMap(machine -> machine.disk().files().stream()
                        .filter(path -> NumberSearch.isIn(machine.disk().read(path)))
                        .map(path -> machine.name() + "/" + path))
                .toList();
    }
}
