package dev.tercet.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import dev.tercet.reads.GraphCalls.Corners;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Holds every kind of read, at any epoch, to a plain list of the edges then. Meanwhile the graph goes on changing. */
class GraphReadsTest {
    @Property(tries = 10, seed = "1", shrinking = ShrinkingMode.OFF)
    void readsAreExactWhileEpochsGoOn(@ForAll long seed) {
        try (Rig rig = new Rig(seed, 200, seed % 3 != 0)) {
            List<Integer> hubs = new ArrayList<>();
            CompletableFuture<Object> feeding = rig.machine.start(() -> {
                for (int epoch = 0; epoch < 35; epoch++) {
                    rig.nextEpoch();
                    hubs.add(rig.hubs().length);
                }
                return true;
            });
            SplittableRandom random = new SplittableRandom(seed);
            Supplier<Object> reader = () -> {
                while (!feeding.isDone()) {
                    check(rig, random, random.nextLong(Rig.ORIGIN - 1, rig.logged() + 1), 20);
                }
                return true;
            };
            List.of(rig.machine.start(reader), rig.machine.start(reader), feeding)
                    .forEach(rig.world::await);
            assertThat(hubs.stream().dropWhile(count -> count < Rig.BUSY))
                    .as("rows became hubs, and one turned back")
                    .contains(Rig.BUSY - 1);
        }
    }

    @Test
    void aSlowScanOfEdgesReturnsShortPagesInTime() {
        try (Rig rig = new Rig(1, 1_000, true)) {
            rig.machine.run(() -> IntStream.range(0, 9).forEach(_ -> rig.nextEpoch()));
            rig.machine.setSlowness(100);
            long began = rig.world.elapsedMillis();
            rig.machine.run(() ->
                    rig.client.scan(new GraphCalls.ScanEdges(new Part(Rig.DUTY, 0), rig.logged(), 0, 0, 0, 20_000)));

            assertThat(rig.world.elapsedMillis() - began).isLessThan(2_000);
            rig.machine.run(() -> checkScan(rig, rig.logged(), 20_000));
        }
    }

    @Property(tries = 3, seed = "1", shrinking = ShrinkingMode.OFF)
    void shardsThatWereRewoundAnswerForLaterEpochsToo(@ForAll long seed) {
        try (Rig rig = new Rig(seed, 200, true)) {
            rig.machine.run(() -> {
                IntStream.range(0, 25).forEach(_ -> rig.nextEpoch());
                rig.seek(Rig.ORIGIN + 8);
                SplittableRandom random = new SplittableRandom(seed);
                LongStream.rangeClosed(Rig.ORIGIN, rig.logged()).forEach(epoch -> check(rig, random, epoch, 20));
            });
        }
    }

    @Test
    void rowsOfManyPagesAreReadAStretchAtATime() {
        try (Rig rig = new Rig(1, 12_000, true)) {
            rig.machine.run(() -> IntStream.range(0, 12).forEach(_ -> rig.nextEpoch()));
            rig.world.runFor(20_000);
            assertThat(rig.platform.counters().get(Counter.SHARD_REWRITES)).isPositive();
            rig.machine.run(() -> {
                assertThat(rig.hubs()).isNotEmpty();
                SplittableRandom random = new SplittableRandom(1);
                LongStream.of(2, 9, 12).forEach(epoch -> check(rig, random, Rig.ORIGIN + epoch, 1_000));
            });
        }
    }

    /** This heap has room for a thousand edges, which are read two rows at a time. */
    @Test
    void tooManyEdgesForTheHeapAreRefused() {
        try (Rig rig = new Rig(1, 600, false, machine -> machine.setHeapBytes(2 << 20))) {
            rig.machine.run(() -> {
                IntStream.range(0, 10).forEach(_ -> rig.nextEpoch());
                long[] few = LongStream.of(rig.people).limit(40).sorted().toArray();
                checkEdgesAmong(rig, new GraphCalls.ListEdges(Rig.DUTY, Rig.ORIGIN, rig.logged(), few));

                long[] all = LongStream.of(rig.people).sorted().toArray();
                assertThatThrownBy(() ->
                                rig.client.edges(new GraphCalls.ListEdges(Rig.DUTY, Rig.ORIGIN, rig.logged(), all)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_COSTLY);
            });
        }
    }

    /** This heap has room for 300 entries, and each of the busy subscribers has over 500 contacts. */
    @Test
    void noReplyOfAPartHasMoreEntriesThanTheHeapHasRoomFor() {
        try (Rig rig = new Rig(1, 2_000, false, machine -> machine.setHeapBytes(300 << 10))) {
            rig.machine.run(() -> {
                IntStream.range(0, 9).forEach(_ -> rig.nextEpoch());
                long epoch = rig.logged() - 2;
                LongFunction<NavigableMap<Long, Long>> rowOf = rowsAt(rig, epoch);
                long[] some = Arrays.copyOf(rig.people, 20);
                assertThat(rowOf.apply(some[0])).hasSizeGreaterThan(500);

                checkContacts(rig, rowOf, new GraphCalls.ListContacts(Rig.DUTY, epoch, epoch, some, 0, 30, true));
                checkTriangles(rig, rowOf, epoch, some[0], 50);
                assertThat(rig.mostEntries).isBetween(50, 300);

                var all = new GraphCalls.ListContacts(Rig.DUTY, epoch, epoch, rig.people, 0, 1_000, false);
                assertThatThrownBy(() -> rig.client.contacts(all))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_COSTLY);
            });
        }
    }

    @Test
    void onlyTheContactsThatAreListedAreDated() {
        try (Rig rig = new Rig(1, 2_000, false)) {
            rig.machine.run(() -> {
                IntStream.range(0, 10).forEach(_ -> rig.nextEpoch());
                long[] busy = Arrays.copyOf(rig.people, Rig.BUSY);
                var ask = new GraphCalls.ListContacts(Rig.DUTY, Rig.ORIGIN, rig.logged(), busy, 0, 5, false);
                assertThat(rig.client.contacts(ask).contacts()).anyMatch(pairs -> pairs.length == 2 * 5);
                assertThat(rig.mostEvents).isBetween(1, 20);
            });
        }
    }

    @Test
    void aReadOfThePastTakesNoRoomThatTheDiskCannotSpare() {
        for (boolean isShort : List.of(false, true)) {
            try (Rig rig = new Rig(1, 2_000, true)) {
                rig.machine.run(() -> IntStream.range(0, 30).forEach(_ -> rig.nextEpoch()));
                if (isShort) {
                    rig.machine.fillDisk(rig.platform.tuning().engine().spareDiskBytes);
                }
                rig.machine.run(() -> check(rig, new SplittableRandom(1), Rig.ORIGIN + 5, 1_000));
                int scratchFiles = rig.machine.disk().damageScratchFiles();
                assertThat(scratchFiles == 0).isEqualTo(isShort);
            }
        }
    }

    private static LongFunction<NavigableMap<Long, Long>> rowsAt(Rig rig, long epoch) {
        Map<Long, NavigableMap<Long, Long>> rows = new HashMap<>();
        rig.graphAt(epoch).forEach((edge, arrived) -> {
            rows.computeIfAbsent(edge.low(), _ -> new TreeMap<>()).put(edge.high(), arrived);
            rows.computeIfAbsent(edge.high(), _ -> new TreeMap<>()).put(edge.low(), arrived);
        });
        return number -> rows.getOrDefault(number, new TreeMap<>());
    }

    private static void check(Rig rig, SplittableRandom random, long epoch, int maxLimit) {
        LongFunction<NavigableMap<Long, Long>> rowOf = rowsAt(rig, epoch);
        long[] some = IntStream.concat(IntStream.range(0, Rig.BUSY), random.ints(30, 0, rig.people.length))
                .mapToLong(i -> rig.people[i])
                .sorted()
                .distinct()
                .toArray();
        long since = epoch - random.nextInt(15);
        int limit = 1 + random.nextInt(maxLimit);
        checkTriangles(rig, rowOf, epoch, rig.people[random.nextInt(Rig.BUSY)], limit);
        checkTriangles(rig, rowOf, epoch, some[random.nextInt(some.length)], limit);
        checkContacts(
                rig,
                rowOf,
                new GraphCalls.ListContacts(
                        Rig.DUTY,
                        since,
                        epoch,
                        some,
                        random.nextBoolean() ? 0 : some[some.length / 2],
                        9 * limit,
                        true));
        checkEdgesAmong(rig, new GraphCalls.ListEdges(Rig.DUTY, since, epoch, some));
        checkScan(rig, epoch, 10 * limit);
    }

    private static void checkTriangles(
            Rig rig, LongFunction<NavigableMap<Long, Long>> rowOf, long epoch, long number, int limit) {
        List<Corners> listed = new ArrayList<>();
        for (Corners place = Corners.START; !place.equals(Corners.END); ) {
            var page = rig.client.triangles(new GraphCalls.ListTriangles(Rig.DUTY, epoch, number, place, limit));
            assertThat(page.triangles().size()).isLessThanOrEqualTo(limit);
            assertThat(page.through()).isGreaterThan(place);
            listed.addAll(page.triangles());
            assertThat(page.dates())
                    .isEqualTo(page.triangles().stream()
                            .mapToInt(corners -> Rig.dateOf(LongStream.of(
                                            rowOf.apply(number).get(corners.low()),
                                            rowOf.apply(number).get(corners.high()),
                                            rowOf.apply(corners.low()).get(corners.high()))
                                    .max()
                                    .orElseThrow()))
                            .toArray());
            place = page.through();
        }
        Set<Long> own = rowOf.apply(number).keySet();
        Homes homes = rig.homes;
        assertThat(listed)
                .isEqualTo(own.stream()
                        .flatMap(low -> rowOf.apply(low).tailMap(low).keySet().stream()
                                .filter(own::contains)
                                .filter(high ->
                                        rig.plan.owner(homes.of(number), homes.of(low), homes.of(high)) == Rig.DUTY)
                                .map(high -> new Corners(low, high)))
                        .toList());
    }

    private static void checkContacts(
            Rig rig, LongFunction<NavigableMap<Long, Long>> rowOf, GraphCalls.ListContacts ask) {
        GraphCalls.ContactLists reply = rig.client.contacts(ask);
        List<long[]> found = reply.contacts();
        assertThat(reply.dates())
                .isEqualTo(IntStream.range(0, found.size())
                        .flatMap(i -> IntStream.range(0, found.get(i).length / 2)
                                .map(place ->
                                        Rig.dateOf(rowOf.apply(ask.numbers()[i]).get(found.get(i)[2 * place]))))
                        .toArray());
        for (int i = 0; i < ask.numbers().length; i++) {
            int home = rig.homes.of(ask.numbers()[i]);
            assertThat(found.get(i))
                    .isEqualTo(rowOf.apply(ask.numbers()[i]).tailMap(ask.after(), false).entrySet().stream()
                            .filter(contact ->
                                    rig.plan.contactCounter(home, rig.homes.of(contact.getKey())) == Rig.DUTY)
                            .limit(ask.limit())
                            .flatMapToLong(contact -> LongStream.of(
                                    contact.getKey(), contact.getValue() > ask.since() ? contact.getValue() : 0))
                            .toArray());
        }
    }

    private static void checkEdgesAmong(Rig rig, GraphCalls.ListEdges ask) {
        Map<Rig.Edge, Long> graph = rig.graphAt(ask.epoch());
        assertThat(rig.client.edges(ask).edges())
                .containsExactlyInAnyOrderElementsOf(counted(rig, ask.epoch())
                        .filter(edge -> Arrays.binarySearch(ask.numbers(), edge.low()) >= 0
                                && Arrays.binarySearch(ask.numbers(), edge.high()) >= 0)
                        .map(edge -> new GraphCalls.Edge(edge.low(), edge.high(), graph.get(edge) > ask.since()))
                        .toList());
    }

    private static void checkScan(Rig rig, long epoch, int limit) {
        Set<Rig.Edge> listed = new HashSet<>();
        for (int index = 0; index < Rig.PARTS; index++) {
            for (long[] next = new long[3]; next != null; ) {
                var page = rig.client.scan(new GraphCalls.ScanEdges(
                        new Part(Rig.DUTY, index), epoch, (int) next[0], next[1], next[2], limit));
                assertThat(page.ends().length).isLessThanOrEqualTo(2 * limit);
                for (int i = 0; i < page.ends().length; i += 2) {
                    assertThat(listed.add(new Rig.Edge(page.ends()[i], page.ends()[i + 1])))
                            .isTrue();
                }
                next = page.next();
            }
        }
        assertThat(listed).isEqualTo(counted(rig, epoch).collect(Collectors.toSet()));
    }

    private static Stream<Rig.Edge> counted(Rig rig, long epoch) {
        return rig.graphAt(epoch).keySet().stream()
                .filter(edge -> rig.plan.edgeCounter(rig.homes.of(edge.low()), rig.homes.of(edge.high())) == Rig.DUTY);
    }
}
