package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import dev.tercet.platform.Registry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five real voters whose links fail. Voters are named by letters: A leads at first, and the others follow in the order of
 * their ids, from the highest. A shape lists the links that work, where {@code AB} works both ways and {@code A>B} only
 * from A to B.
 */
@Tag("slow")
class PartitionShapesTest {
    private static final Duration PROMISED = Duration.ofSeconds(10);
    private static final int SIZE = 5;

    @TempDir
    private Path root;

    private TestCluster cluster;
    private final List<Integer> nodes = new ArrayList<>();
    private final AtomicLong writes = new AtomicLong();

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** The last follower passes on its vote for the leader, which the other two cannot reach. */
    @Test
    void aLeaderThatReachesTwoLosesOneOfThem() throws Exception {
        start(100, null);
        goesOnIn("AB AC BC BD BE CD CE DE");
        goesOnIn("AC CD CE DE");
    }

    /** The two at the ends have the newest log, and neither reaches a majority. */
    @Test
    void aRingLosesItsLeader() throws Exception {
        start(100, null);
        goesOnIn("AB BC CD DE EA");
        goesOnIn("BC CD DE");
    }

    @Test
    void theLeaderIsLostBesideAChainWithOneWayLinks() throws Exception {
        start(100, null);
        goesOnIn("CB BD DE C>A A>D C>D E>B");
    }

    @Test
    void theLeaderIsHeardButHearsNothing() throws Exception {
        start(100, null);
        goesOnIn("A>B A>C A>D A>E BC BD BE CD CE DE");
    }

    @Test
    void allLinksLeadToOneFollowerUnderTlsAndThenHeal() throws Exception {
        start(20, secrets());
        goesOnIn("AE BE CE DE");
        assertThat(cluster.runningVoters()).anyMatch(this::followsByADetour);
        cluster.wires.set((_, _) -> true);
        await("no detour is left", () -> cluster.runningVoters().stream().noneMatch(this::followsByADetour));
        await("all follow again", this::areAllLed);
    }

    /** The last leader has the newest log, and is elected again although a follower is two of the longest links away. */
    @Test
    void theLeaderNeedsAFollowerBehindALongDetourUnderTls() throws Exception {
        start(250, secrets());
        goesOnIn("AB AC BC");
        goesOnIn("AB BC");
    }

    private Path secrets() throws Exception {
        Path secrets = root.resolve("secrets");
        Certificates members = TlsTest.selfSigned(secrets);
        for (int node = 0; node < SIZE; node++) {
            Files.copy(members.certificate(), secrets.resolve(TestCluster.name(node) + ".pem"));
            Files.copy(members.key(), secrets.resolve(TestCluster.name(node) + ".key"));
        }
        return secrets;
    }

    /** For example {@code -Dtercet.shapes=0..200}. Each of those seeds draws two shapes, which follow each other. */
    @Test
    @EnabledIfSystemProperty(named = "tercet.shapes", matches = ".+")
    @Timeout(value = 10, unit = TimeUnit.HOURS)
    void sweep() throws Exception {
        String[] range = System.getProperty("tercet.shapes").split("\\.\\.");
        start(Long.getLong("tercet.shapes.roundTripMs", 150), null);
        List<String> failures = new ArrayList<>();
        for (int seed = Integer.parseInt(range[0]); seed < Integer.parseInt(range[1]); seed++) {
            Random random = new Random(seed);
            List<String> first = links(random);
            List<String> second;
            do {
                second = new ArrayList<>(random.nextBoolean() ? first : links(random));
                String lost = String.valueOf((char) ('A' + random.nextInt(SIZE + 1)));
                second.removeIf(link -> link.contains(lost));
            } while (majorityIn(second).isEmpty());
            for (List<String> shape : List.of(first, second)) {
                Duration outage = outageIn(shape);
                System.out.println("shape " + seed + " " + outage.toMillis() + " ms: " + shape);
                if (outage.compareTo(PROMISED) > 0) {
                    failures.add(seed + ": " + shape);
                }
            }
            cluster.wires.set((_, _) -> true);
            await("all follow again", this::areAllLed);
            nameVoters();
        }
        assertThat(failures).isEmpty();
    }

    private static List<String> links(Random random) {
        while (true) {
            List<String> links = new ArrayList<>();
            for (char one = 'A'; one < 'A' + SIZE; one++) {
                for (char other = 'A'; other < one; other++) {
                    switch (random.nextInt(8)) {
                        case 0, 1, 2 -> links.add("" + other + one);
                        case 3 -> links.add(other + ">" + one);
                        case 4 -> links.add(one + ">" + other);
                        default -> {}
                    }
                }
            }
            if (!majorityIn(links).isEmpty()) {
                return links;
            }
        }
    }

    private void start(long roundTripMillis, Path secrets) throws Exception {
        cluster = new TestCluster(SIZE, root, secrets);
        cluster.wires = new Wires(cluster.topology, roundTripMillis, secrets == null);
        cluster.start(IntStream.range(0, SIZE).toArray());
        await("all follow", this::areAllLed);
        nameVoters();
    }

    private boolean areAllLed() {
        return IntStream.range(0, SIZE)
                .allMatch(node -> cluster.hasCopy(node) && writeAt(node).join());
    }

    private boolean followsByADetour(VoterPeer peer) {
        var follower = peer.follower;
        return follower != null
                && follower.getSocket() != null
                && peer.getView().values().stream()
                        .noneMatch(voter -> voter.addr
                                .getAllPorts()
                                .contains(follower.getSocket().getPort()));
    }

    private void nameVoters() throws InterruptedException {
        await("one leads", () -> cluster.leaders().size() == 1);
        nodes.clear();
        IntStream.range(0, SIZE).forEach(nodes::add);
        Collections.rotate(nodes.subList(0, cluster.leaders().getFirst() + 1), 1);
    }

    private void goesOnIn(String shape) throws Exception {
        assertThat(outageIn(List.of(shape.split(" "))))
                .as("the time until each voter of the majority has committed a write in " + shape)
                .isLessThan(PROMISED);
    }

    /** Also checks that a write from before is still there. It gives up after twice the promised time. */
    private Duration outageIn(List<String> shape) throws Exception {
        String key = "before-" + writes.incrementAndGet();
        await("a write", () -> IntStream.range(0, SIZE).anyMatch(node -> leadsAndWrites(node, key)));
        cluster.wires.set((from, to) -> carries(shape, letterOf(from), letterOf(to)));
        Stopwatch outage = Stopwatch.createStarted();
        // Only writes count that come after the voters have noticed.
        Thread.sleep(2_500);
        List<Integer> majority =
                majorityIn(shape).stream().map(voter -> nodes.get(voter - 'A')).toList();
        Set<Integer> waiting = ConcurrentHashMap.newKeySet();
        waiting.addAll(majority);
        while (!waiting.isEmpty() && outage.elapsed().compareTo(PROMISED.multipliedBy(2)) < 0) {
            for (Integer node : List.copyOf(waiting)) {
                var _ = writeAt(node).thenAccept(isDone -> {
                    var _ = isDone && waiting.remove(node);
                });
            }
            Thread.sleep(100);
        }
        Duration took = outage.elapsed();
        if (waiting.isEmpty()) {
            Registry registry = cluster.node(majority.getFirst()).registry();
            assertThat(answer(() -> registry.read(key)).version()).isZero();
        } else {
            cluster.wires.set((_, _) -> true);
        }
        return took;
    }

    private boolean leadsAndWrites(int node, String key) {
        return cluster.leaders().contains(node) && write(node, key).join();
    }

    private CompletableFuture<Boolean> writeAt(int node) {
        return write(node, "key-" + node);
    }

    /** Whether the majority has answered. A write that finds the key taken has been through it too. */
    private CompletableFuture<Boolean> write(int node, String key) {
        try {
            return cluster.node(node)
                    .registry()
                    .write(key, Longs.toByteArray(node), Registry.ABSENT)
                    .handle((_, failure) -> failure == null);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private char letterOf(int node) {
        return (char) ('A' + nodes.indexOf(node));
    }

    private static boolean carries(List<String> shape, char from, char to) {
        return from == to
                || shape.contains("" + from + to)
                || shape.contains("" + to + from)
                || shape.contains(from + ">" + to);
    }

    /** The voters that are joined by links that work both ways, if they are a majority. */
    private static List<Character> majorityIn(List<String> shape) {
        for (char first = 'A'; first < 'A' + SIZE; first++) {
            List<Character> joined = new ArrayList<>(List.of(first));
            for (int next = 0; next < joined.size(); next++) {
                for (char other = 'A'; other < 'A' + SIZE; other++) {
                    char member = joined.get(next);
                    if (!joined.contains(other) && carries(shape, member, other) && carries(shape, other, member)) {
                        joined.add(other);
                    }
                }
            }
            if (2 * joined.size() > SIZE) {
                return joined;
            }
        }
        return List.of();
    }
}
