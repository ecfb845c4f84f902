package dev.tercet.engine;

import static dev.tercet.model.DayWindow.DAY_MILLIS;
import static dev.tercet.model.DayWindow.DAY_S;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster that has run on three days, and was stopped in between. No edge departs, so a surge is a growth of triangles. */
@Tag("slow")
class DaySurgesTest {
    private static final int HISTORY_S = 6;
    private static final Part TALLY = new Part(0, 0);

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, new Settings(null, null, null, HISTORY_S, null).withParts(1, 2)));
    private final World world = cluster.world;

    /** Everybody's triangles, by each midnight. */
    private final TreeMap<Long, Map<Long, Long>> atMidnight = new TreeMap<>(Map.of(0L, Map.of()));

    @BeforeEach
    void runOnThreeDays() {
        cluster.startAll();
        for (int day = 0; day < 2; day++) {
            cluster.grow(6);
            atMidnight.put((world.nowMillis() / DAY_MILLIS + 1) * DAY_MILLIS, triangles());
            world.machines().forEach(Machine::losePower);
            world.runFor(DAY_MILLIS);
            cluster.startAll().awaitWhole();
        }
        cluster.grow(6);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theyAreExactOnceEveryReplicaOfATallyHasBeenWipedOrDamagedInTurn() {
        long began = cluster.record().daysBegin().orElseThrow();
        assertExactSince(began);
        assertThatThrownBy(() -> surges(DAY_S + 1, 0)).hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
        assertThatThrownBy(() -> surges(31 * DAY_S, 0)).hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
        assertThat(surges(HISTORY_S, 20).subscribers())
                .isNotEmpty()
                .allMatch(surge -> Long.toString(surge.subscriber()).startsWith("20"));

        world.runFor(4_000 * HISTORY_S);
        List<Machine> replicas = cluster.replicas(TALLY);
        for (Machine wiped : replicas.subList(0, 2)) {
            wiped.wipe();
            cluster.start(wiped);
            world.runFor(8_000);
            cluster.awaitWhole();
        }
        replicas.forEach(Machine::kill);
        for (int replica = 0; replica < replicas.size(); replica++) {
            DiskFaults disk = replicas.get(replica).disk();
            String path = dayFiles(replicas.get(replica)).get(replica);
            disk.flipBit(path, disk.read(path).length - 1);
        }
        replicas.getFirst().disk().delete("tallies/0-0/days/list");
        replicas.forEach(cluster::start);
        world.runFor(8_000);
        cluster.grow(2);
        cluster.awaitWhole();

        assertThat(cluster.count(Counter.TALLY_DAY_FETCHES)).isGreaterThanOrEqualTo(replicas.size());
        assertExactSince(began);
    }

    @Test
    void aDayThatEveryReplicaHasLostIsWaitedForAndThenLeftOutByName() {
        world.runFor(4_000 * HISTORY_S);
        long began = cluster.record().daysBegin().orElseThrow();
        List<Machine> replicas = cluster.replicas(TALLY);
        replicas.forEach(Machine::kill);
        replicas.forEach(machine -> machine.disk().delete(dayFiles(machine).getFirst()));
        replicas.subList(0, replicas.size() - 1).forEach(cluster::start);
        world.runFor(30_000);
        assertThat(cluster.record().daysBegin()).hasValue(began);
        assertThatThrownBy(() -> surges(7 * DAY_S, 0)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);

        cluster.start(replicas.getLast());
        world.runFor(8_000);
        cluster.awaitWhole();
        assertExactSince(atMidnight.higherKey(0L));
    }

    private void assertExactSince(long began) {
        for (int days : List.of(1, 7, 30)) {
            for (long prefix : List.of(0L, 1L, 20005L)) {
                Answers.Surges surges = surges(days * DAY_S, prefix);
                long since = Math.max(began, (surges.watermark() / DAY_MILLIS - days) * DAY_MILLIS);
                Map<Long, Long> before = atMidnight.floorEntry(since).getValue();
                assertThat(surges.since()).isEqualTo(since);
                assertThat(surges.subscribers())
                        .isEqualTo(triangles().entrySet().stream()
                                .filter(now ->
                                        prefix == 0 || now.getKey().toString().startsWith(Long.toString(prefix)))
                                .map(now -> new Answers.Surge(
                                        now.getKey(), now.getValue() - before.getOrDefault(now.getKey(), 0L)))
                                .filter(surge -> surge.closed() > 0)
                                .sorted(Comparator.comparingLong(Answers.Surge::closed)
                                        .reversed()
                                        .thenComparingLong(Answers.Surge::subscriber))
                                .limit(50)
                                .toList());
            }
        }
    }

    private Answers.Surges surges(int windowS, long prefix) {
        Moment moment = Moment.atLeast(cluster.lastStamp());
        return cluster.call("a-1", engine -> engine.answers().surgesOfPrefix(windowS, 50, prefix, moment));
    }

    private Map<Long, Long> triangles() {
        return cluster.subscriberRows().stream().collect(Collectors.toMap(List::getFirst, row -> row.get(1)));
    }

    /** The oldest day's come first. */
    private static List<String> dayFiles(Machine machine) {
        return machine.disk().files().stream()
                .filter(path -> path.matches("tallies/0-0/days/\\d.*"))
                .sorted()
                .toList();
    }
}
