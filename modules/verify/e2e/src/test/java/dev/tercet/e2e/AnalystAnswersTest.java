package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.client.Watch;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The answers that take many requests, while the graph keeps changing and each request goes to another node. */
class AnalystAnswersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final long HUB = 47_999_999_999L;

    private static LocalCluster cluster;
    private static TercetClient client;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(2));
        client = cluster.client().withPatience(PATIENCE);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aHubsPagesAreItsTrianglesAtOneWatermark() {
        // The hub knows the first 200,000 of 250,000 people, who call each other at random.
        Clique people = new Clique(250_000);
        int known = 200_000;
        Random random = new Random(1);
        LongStream.Builder ends = LongStream.builder();
        Set<List<Long>> recount = new HashSet<>();
        IntStream.range(0, known).forEach(i -> ends.add(HUB).add(people.member(i)));
        for (int call = 0; call < 50_000; call++) {
            int a = random.nextInt(people.size());
            int b = random.nextInt(people.size());
            ends.add(people.member(a)).add(people.member(b));
            if (a != b && a < known && b < known) {
                recount.add(Stream.of(HUB, people.member(a), people.member(b))
                        .sorted()
                        .toList());
            }
        }
        long stamp = client.save("hub", 0, Edges.wrap(ends.build().toArray())).stamp();
        long watermark = client.count(Moment.atLeast(stamp)).watermark();

        List<List<Long>> listed = new ArrayList<>();
        String cursor = null;
        int pages = 0;
        do {
            Answers.TrianglePage page = through(pages)
                    .triangles(HUB, Answers.MAX_LIMIT, cursor, cursor == null ? Moment.asOf(watermark) : Moment.LATEST);
            assertThat(page.watermark()).isEqualTo(watermark);
            page.triangles().forEach(triangle -> listed.add(triangle.members()));
            cursor = page.next();
            pages++;
            client.save(
                    "hub",
                    pages,
                    Edges.wrap(people.member(random.nextInt(known)), people.member(random.nextInt(known))));
        } while (cursor != null);

        assertThat(listed).hasSameSizeAs(recount);
        assertThat(new HashSet<>(listed)).isEqualTo(recount);
    }

    @Test
    void aWatchResumesAtAnotherNodeWithoutAGap() {
        long centre = 34_999_999_999L;
        long last = client.count(Moment.LATEST).watermark();
        List<Long> stamps = new ArrayList<>();
        for (int round = 0; round < client.nodes().size(); round++) {
            // One triangle closes while nobody watches.
            long contact = 12_900_000_000L + 2 * round;
            stamps.add(
                    client.save("watch", round, Edges.wrap(centre, contact, centre, contact + 1, contact, contact + 1))
                            .stamp());
            long reached = client.count(Moment.atLeast(stamps.getLast())).watermark();
            try (Watch watch = through(round).watch(List.of(centre), last)) {
                while (last < reached) {
                    if (watch.next() instanceof Watch.Advance advance) {
                        assertThat(advance.since()).isEqualTo(last);
                        assertThat(advance.subscribers().getFirst().triangles())
                                .isEqualTo(stamps.stream()
                                        .filter(stamp -> stamp <= advance.watermark())
                                        .count());
                        last = advance.watermark();
                    }
                }
            }
        }
    }

    private static TercetClient through(int turn) {
        return new TercetClient(List.of(client.nodes().get(turn % client.nodes().size()))).withPatience(PATIENCE);
    }
}
