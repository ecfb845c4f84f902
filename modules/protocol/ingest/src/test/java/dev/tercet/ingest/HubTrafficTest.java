package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 200 subscribers with 30,000 contacts each call one another at all sites. That is 40 s of counting. */
class HubTrafficTest {
    private static final int HUBS = 200;
    private static final int SENDERS = 30;
    private static final long QUESTION_MILLIS = 200;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 2));
    private final World world = cluster.world;
    private final List<Edges> unsent = new ArrayList<>();
    private int unsaved;
    private int refusedOthers;

    @BeforeEach
    void weigh() {
        cluster.millisPerEdge = 2;
        cluster.nodes.forEach((name, node) -> node.lanes().weighWith(numbers -> contacts(name, numbers)));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest(name = "in batches of {0}")
    @ValueSource(ints = {20, 1_000})
    void allTheirEdgesGetInWhileTStaysFreshAndOthersGoOn(int batchRecords) {
        send(batchRecords);
        world.scope().spawn("others", () -> {
            for (long number = 1_000; ; number++) {
                cluster.send("c-1", Cluster.batch(null, number, 1))
                        .whenComplete((_, failure) -> refusedOthers += failure == null ? 0 : 1);
                world.scheduler().sleep(200);
            }
        });

        assertThat(world.runUntil(() -> unsaved == 0, 120_000)).isTrue();
        cluster.awaitFresh();
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
        assertThat(refusedOthers).isZero();
    }

    @Test
    void theNodeThatIssuesTheTicketsMayDie() {
        send(1_000);
        world.runFor(10_000);
        world.machine("a-1").losePower();

        assertThat(world.runUntil(() -> unsaved == 0, 120_000)).isTrue();
        cluster.awaitFresh();
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
    }

    @Test
    void aResendGetsItsStampWhileTicketsAreRefused() {
        cluster.millisPerEdge = 10;
        Ingest.Batch batch = new Ingest.Batch("p", 1, clique(1_000).getFirst());
        long stamp = cluster.save("b-1", batch);

        assertThat(cluster.save("b-2", batch)).isEqualTo(stamp);
    }

    /** Each sender tries again every second. */
    private void send(int batchRecords) {
        unsent.addAll(clique(batchRecords));
        unsaved = unsent.size();
        List<String> nodes = List.of("a-2", "b-1", "b-2", "c-1", "c-2");
        for (int sender = 0; sender < SENDERS; sender++) {
            String node = nodes.get(sender % nodes.size());
            world.machine(node).platform().scope().spawn("hubs", () -> keepSending(node));
        }
    }

    private void keepSending(String node) {
        while (!unsent.isEmpty()) {
            Ingest.Batch batch = new Ingest.Batch("p", unsent.size(), unsent.removeLast());
            while (Cluster.failureOf(() -> cluster.nodes.get(node).lanes().save(batch)) != null) {
                world.machine(node).platform().scheduler().sleep(1_000);
            }
            unsaved--;
        }
    }

    private Map<Long, Long> contacts(String node, List<Long> numbers) {
        world.machine(node).platform().scheduler().sleep(QUESTION_MILLIS);
        return numbers.stream().collect(Collectors.toMap(number -> number, number -> number <= HUBS ? 30_000L : 1));
    }

    private static List<Edges> clique(int batchRecords) {
        List<long[]> pairs = new ArrayList<>();
        for (long one = 1; one <= HUBS; one++) {
            for (long other = 1; other < one; other++) {
                pairs.add(new long[] {one, other});
            }
        }
        Collections.shuffle(pairs, new Random(1));
        List<Edges> batches = new ArrayList<>();
        for (int i = 0; i < pairs.size(); i++) {
            if (i % batchRecords == 0) {
                batches.add(new Edges(batchRecords));
            }
            batches.getLast().add(pairs.get(i)[0], pairs.get(i)[1]);
        }
        return batches;
    }
}
