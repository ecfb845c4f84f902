package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rings whose calls are spread over days, in an old network. Their members live at all three sites. */
class SlowRingsTest {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long SCANNED_MILLIS = 45_000;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(2, 1))).startAll();
    private final Random random = new Random(1);

    @BeforeEach
    void settle() {
        for (String node : List.of("a-1", "b-1", "c-1")) {
            cluster.call(node, engine -> {
                engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
                return true;
            });
        }
        long[] strangers = random.longs(20_000, 0, 30_000)
                .map(i -> (1 + i % 3) * 1_000_000_000 + 100_000 + i)
                .toArray();
        save(List.of(new Ingest.Batch(null, 0, Edges.wrap(strangers)).asBackfill()));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRingOfTenDaysThatEndedThreeDaysAgoIsOneAlertAndGrows(boolean comesAtOnce) {
        List<Ingest.Batch> days = callsOf(ring(0, 10), 12, 3);
        if (comesAtOnce) {
            save(days);
        } else {
            days.forEach(day -> save(List.of(day)));
        }
        assertThat(alerts()).singleElement().satisfies(alert -> {
            assertThat(alert.members()).isEqualTo(ring(0, 10));
            assertThat(alert.reason())
                    .startsWith("10 numbers made 45 of their 45 possible links")
                    .contains("10 days");
        });

        callsOf(ring(0, 12), 2, 1).forEach(day -> save(List.of(day)));
        assertThat(alerts()).map(Alerts.Alert::members).containsExactly(ring(0, 12));
    }

    @Test
    void aBackfillRaisesNothingEvenBesideLiveCallsAndNorDoesARingThatIsOlder() {
        List<Ingest.Batch> live = callsOf(ring(1, 10), 30, 17);
        List<Ingest.Batch> backfill = callsOf(ring(2, 10), 12, 0);
        for (Ingest.Batch day : backfill) {
            save(List.of(day.asBackfill(), new Ingest.Batch(null, 0, Edges.wrap(new long[] {7, 8}))));
        }
        live.forEach(day -> save(List.of(day)));
        save(callsOf(ring(3, 10), 12, 3));

        assertThat(alerts()).map(Alerts.Alert::members).containsExactly(ring(3, 10));
    }

    @Test
    void aSlowRingInACaseGetsAnAlertOfItsOwn() {
        save(callsOf(ring(0, 10), 12, 3));
        cluster.call("b-1", engine -> engine.alerts().open(new Alerts.Case(ring(0, 10), null, null), "nils"));

        assertThat(alerts())
                .satisfiesExactly(
                        ring -> {
                            assertThat(ring.state()).isEqualTo(Alerts.State.NEW);
                            assertThat(ring.members()).isEqualTo(ring(0, 10));
                            assertThat(ring.score()).isPositive();
                        },
                        own -> assertThat(own.owner()).isEqualTo("nils"));
    }

    private List<Alerts.Alert> alerts() {
        cluster.world.runFor(SCANNED_MILLIS);
        return cluster.call("b-1", engine -> engine.alerts().list(new Alerts.Filter(0, Set.of(), null), 9, null))
                .alerts();
    }

    /** One batch for each day, from so many days ago to so many. All pairs call, in a random order. */
    private List<Ingest.Batch> callsOf(List<Long> members, int from, int to) {
        List<long[]> pairs = new ArrayList<>();
        members.forEach(one ->
                members.stream().filter(other -> other < one).forEach(other -> pairs.add(new long[] {one, other})));
        Collections.shuffle(pairs, random);
        int days = from - to + 1;
        return IntStream.range(0, days)
                .mapToObj(day -> {
                    Edges calls = new Edges(0);
                    pairs.subList(day * pairs.size() / days, (day + 1) * pairs.size() / days)
                            .forEach(pair -> calls.add(pair[0], pair[1]));
                    return new Ingest.Batch(null, 0, calls)
                            .withCalledAt(cluster.world.nowMillis() - (from - day) * DAY_MILLIS);
                })
                .toList();
    }

    /** Side by side, so that they share an epoch. */
    private void save(List<Ingest.Batch> batches) {
        Ingest ingest = cluster.call("a-1", Engine::ingest);
        batches.stream()
                .map(batch -> cluster.world.machine("a-1").start(() -> ingest.save(batch)))
                .toList()
                .forEach(cluster.world::await);
        cluster.world.runFor(1_000);
    }

    private static List<Long> ring(int index, int size) {
        return LongStream.range(0, size)
                .map(member -> (1 + member % 3) * 1_000_000_000 + 100L * index + member)
                .sorted()
                .boxed()
                .toList();
    }
}
