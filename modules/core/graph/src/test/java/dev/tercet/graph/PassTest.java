package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final Sharding FOUR = new Sharding(7, 4);
    private static final int NO_LIMIT = Integer.MAX_VALUE;

    @Property(tries = 200, seed = "1")
    void sitesAddUpToARecountUnderAnyPlanGroupingRewritesAndRestarts(@ForAll long seed) {
        Random random = new Random(seed);
        long[] people = people(random, 3 + random.nextInt(60));
        Grouping grouping = grouping(random, seed);
        assertSitesAddUp(
                random,
                grouping,
                1 + random.nextInt(3),
                10,
                _ -> records(random, people, random.nextInt(1 << random.nextInt(11))));
    }

    /** Such rows travel in blocks. */
    @Property(tries = 8, seed = "1")
    void soDoLongRowsOfAFewRegions(@ForAll long seed) {
        Random random = new Random(seed);
        long[] firsts = {12_000_000_000L, 34_000_000_000L, 47_400_000_000L};
        long[] people = LongStream.generate(() -> firsts[random.nextInt(firsts.length)] + random.nextInt(1_000_000_000))
                .distinct()
                .limit(180)
                .toArray();
        int groups = 1 + random.nextInt(2);
        Grouping grouping = new Grouping(FOUR, groups, 1 << random.nextInt(5, 11), 100 + random.nextInt(100), 1 << 16);
        assertSitesAddUp(random, grouping, 5, 3, half -> records(random, people, half.departures() ? 1_000 : 15_000));
    }

    private static void assertSitesAddUp(
            Random random, Grouping grouping, int siteCount, int epochs, Function<HalfEpoch, Edges> recordsOf) {
        Sharding sharding = grouping.sharding();
        Plan plan = Samples.plan(random, siteCount);
        List<Replica> sites = new ArrayList<>();
        for (int site = 0; site < siteCount; site++) {
            Duty duty = new Duty(Samples.HOMES, plan, site);
            sites.add(new Replica(sharding, duty, duty.classes(), Samples.SMALL_CACHE << random.nextInt(5)));
        }
        NaiveCounter truth = new NaiveCounter();
        Counts counted = new Counts();
        for (int epoch = 1; epoch <= epochs; epoch++) {
            for (HalfEpoch half : List.of(HalfEpoch.departuresOf(epoch), HalfEpoch.arrivalsOf(epoch))) {
                Edges records = recordsOf.apply(half);
                for (Replica site : sites) {
                    site.hasFewRounds = (epoch + sharding.seed()) % 3 != 0;
                    site.groupsWithLargeRounds = epoch % 3;
                    site.run(grouping, half, records).forEach(credits -> counted.add(credits, half.sign()));
                }
                truth.apply(records, half.departures());
                assertThat(counted).isEqualTo(truth.count());
            }
            for (Replica site : sites) {
                site.disturb(random, epoch);
            }
        }
        sites.forEach(Replica::close);
    }

    @Test
    void largeRoundsAreFewer() {
        Random random = new Random(1);
        Edges records = records(random, people(random, 200), 5_000);
        Grouping grouping = new Grouping(FOUR, 2, NO_LIMIT, NO_LIMIT, 1 << 12);
        try (Replica usual = replica(FOUR, Samples.SMALL_CACHE);
                Replica large = replica(FOUR, Samples.SMALL_CACHE)) {
            large.groupsWithLargeRounds = 2;
            assertThat(counts(large.run(grouping, HalfEpoch.arrivalsOf(1), records)))
                    .isEqualTo(counts(usual.run(grouping, HalfEpoch.arrivalsOf(1), records)));
            assertThat(large.rounds).isLessThan(usual.rounds / 2);
        }
    }

    @Test
    void aClueHasItsThirdsInOrderEvenIfSomeArriveInTheSamePass() {
        try (Replica replica = replica(FOUR, Samples.SMALL_CACHE)) {
            Grouping grouping = Grouping.ofParts(FOUR, 1);
            replica.run(grouping, HalfEpoch.arrivalsOf(1), Edges.wrap(20, 90, 50, 90));

            Pass pass = replica.group(grouping, 0).begin(HalfEpoch.arrivalsOf(2), Valuation.of(Dates.live(Dates.DAY)));
            pass.allowLooks(10);
            List<Message> messages = pass.deduplicate(Edges.wrap(20, 50, 20, 60, 50, 60));
            while (!messages.isEmpty()) {
                messages = pass.exchange(messages);
            }

            assertThat(pass.clues()).extracting(Clue::thirds).containsExactly(new long[] {60, 90});
        }
    }

    @Property(tries = 60, seed = "1")
    void aRewoundReplicaComputesTheSameEpochsAgain(@ForAll long seed) {
        Random random = new Random(seed);
        long[] people = people(random, 3 + random.nextInt(60));
        Grouping grouping = grouping(random, seed);
        List<Edges> records = new ArrayList<>();
        List<List<Counts>> credits = new ArrayList<>();
        try (Replica replica = replica(grouping.sharding(), Samples.SMALL_CACHE)) {
            for (int epoch = 1; epoch <= 12; epoch++) {
                while (records.size() < 2 * epoch) {
                    records.add(records(random, people, random.nextInt(200)));
                    credits.add(counts(replica.run(grouping, HalfEpoch.at(records.size() + 1), records.getLast())));
                }
                replica.disturb(random, epoch);
                int back = random.nextInt(epoch);
                int kept = replica.log.size();
                List<byte[]> undone = replica.rewind(back);
                for (int half = 2 * back; half < records.size(); half++) {
                    assertThat(counts(replica.run(grouping, HalfEpoch.at(half + 2), records.get(half))))
                            .isEqualTo(credits.get(half));
                }
                assertThat(replica.log.subList(kept - undone.size(), replica.log.size()))
                        .containsExactlyElementsOf(undone);
            }
        }
    }

    @Property(tries = 25, seed = "1")
    void strandsOnSeveralThreadsSendAndLogWhatOneThreadDoes(@ForAll long seed) {
        Random random = new Random(seed);
        long[] people = people(random, 50 + random.nextInt(100));
        Sharding sharding = new Sharding(seed, 8 * (8 + random.nextInt(5)));
        Grouping grouping =
                new Grouping(sharding, 8, random.nextInt(40), random.nextInt(70), 1 << random.nextInt(10, 15));
        NaiveCounter truth = new NaiveCounter();
        Counts counted = new Counts();
        try (Replica alone = replica(sharding, Samples.SMALL_CACHE);
                Replica shared =
                        new Replica(sharding, EVERYTHING, Samples.ALL_CLASSES, Samples.SMALL_CACHE, new Workers(4))) {
            for (int position = 2; position < 14; position++) {
                HalfEpoch half = HalfEpoch.at(position);
                Edges records = records(random, people, half.departures() ? 500 : 1_500);
                alone.run(grouping, half, records);
                shared.run(grouping, half, records).forEach(credits -> counted.add(credits, half.sign()));
                truth.apply(records, half.departures());
                assertThat(counted).isEqualTo(truth.count());
                assertThat(shared.sent).containsExactlyElementsOf(alone.sent);
                if (!half.departures()) {
                    shared.disturb(random, half.epoch());
                }
            }
            assertThat(shared.log).containsExactlyElementsOf(alone.log);
        }
    }

    /** The rows here span pages, and lie on both sides of the limit for long rows. */
    @Property(tries = 4, seed = "1")
    void whichShardCreditsFollowsFromTheRecordsAlone(@ForAll long seed) {
        Random random = new Random(seed);
        long[] people = people(random, 1_500);
        Sharding sharding = new Sharding(seed, 4);
        Grouping alone = new Grouping(sharding, 4, 100, 700, 100_000);
        NaiveCounter truth = new NaiveCounter();
        Counts counted = new Counts();
        try (Replica calm = replica(sharding, Samples.LARGE_CACHE);
                Replica busy = replica(sharding, Samples.SMALL_CACHE)) {
            for (int epoch = 1; epoch <= 6; epoch++) {
                for (HalfEpoch half : List.of(HalfEpoch.departuresOf(epoch), HalfEpoch.arrivalsOf(epoch))) {
                    Edges records = records(random, people, half.departures() ? 1_000 : 3_000);
                    List<Credits> byShard = calm.run(alone, half, records);
                    assertThat(counts(busy.run(alone, half, records))).isEqualTo(counts(byShard));
                    assertThat(Arrays.deepEquals(busy.sent.toArray(), calm.sent.toArray()))
                            .isTrue();
                    byShard.forEach(credits -> counted.add(credits, half.sign()));
                    truth.apply(records, half.departures());
                }
                busy.disturb(random, epoch);
                assertThat(busy.digests()).isEqualTo(calm.digests());
            }
            assertThat(busy.hubs()).isNotEmpty();
            for (long person : people) {
                assertThat(busy.neighbours(person)).isEqualTo(truth.neighbours(person));
            }
        }
        assertThat(counted).isEqualTo(truth.count());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, Numbers.MAX})
    void theLongerRowStaysAtHomeWhicheverEndItIs(long hub) {
        Grouping grouping = Grouping.ofParts(FOUR, 4);
        long plain = 47_000_000_001L;
        long longish = 47_000_000_002L;
        Edges history = new Edges(0);
        for (int i = 0; i < 50_000; i++) {
            long contact = 34_000_000_000L + 1_000L * i;
            add(history, hub, contact);
            if (i < 2_000) {
                add(history, i < 10 ? plain : longish, contact);
            }
        }
        try (Replica replica = replica(FOUR, Samples.LARGE_CACHE)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), history);
            replica.rewriteAll(1);
            Edges records = new Edges(0);
            add(records, hub, plain);
            add(records, hub, longish);
            replica.disk.pagesRead = 0;
            List<Credits> credits = replica.run(grouping, HalfEpoch.arrivalsOf(2), records);
            assertThat(credits.stream().mapToLong(Credits::triangles).sum()).isEqualTo(2_000);
            assertThat(replica.sent.stream().mapToInt(bytes -> bytes.length).sum())
                    .isLessThan(8_000);
            // Each group also reads two pages for the lists of hubs.
            assertThat(replica.disk.pagesRead).isLessThan(10 + 2 * 4);
        }
    }

    @Test
    void hubsAreFoundSlicedAndLetGoWithNoHelp() {
        Grouping grouping = new Grouping(FOUR, 4, Grouping.USUAL_LONG_ROW, 10_000, NO_LIMIT);
        Edges history = new Edges(0);
        for (int i = 0; i < 20_000; i++) {
            add(history, 1, 34_000_000_000L + 1_000L * i);
            add(history, Numbers.MAX, 34_000_000_000L + 1_000L * i);
        }
        try (Replica replica = replica(FOUR, Samples.LARGE_CACHE)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), history);
            replica.run(grouping, HalfEpoch.arrivalsOf(2), new Edges(0));
            assertThat(replica.hubs()).containsExactly(1, Numbers.MAX);
            replica.rewriteAll(2);

            List<Credits> credits = replica.run(grouping, HalfEpoch.arrivalsOf(3), Edges.wrap(1, Numbers.MAX));
            assertThat(credits).allMatch(share -> share.triangles() > 4_500 && share.triangles() < 5_500);
            assertThat(replica.bytesBetweenGroups).isLessThan(2_000);

            replica.run(grouping, HalfEpoch.arrivalsOf(4), Edges.wrap(5, 34_000_000_000L, 5, 34_000_001_000L));
            credits = replica.run(grouping, HalfEpoch.arrivalsOf(5), Edges.wrap(1, 5));
            assertThat(credits.stream().mapToLong(Credits::triangles).sum()).isEqualTo(2);
            assertThat(replica.sent.stream().mapToInt(bytes -> bytes.length).sum())
                    .isLessThan(2_000);

            replica.run(grouping, HalfEpoch.departuresOf(6), history);
            replica.run(grouping, HalfEpoch.arrivalsOf(6), new Edges(0));
            assertThat(replica.hubs()).isEmpty();
            assertThat(replica.shards.get(FOUR.shardOfNumber(1)).neighbours(1)).containsExactly(5, Numbers.MAX);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void theSlicesOfTwoHubsAreComparedAPieceAtATime(int groups) {
        Grouping grouping = new Grouping(FOUR, groups, 100, 500, 8_000);
        Edges stored = new Edges(0);
        Edges recent = new Edges(0);
        for (int i = 0; i < 60_000; i++) {
            add(i % 3 == 0 ? recent : stored, 1, 34_000_000_000L + 1_000L * i);
            add(i % 5 == 0 ? recent : stored, 2, 34_000_000_000L + 1_000L * i);
        }
        try (Replica replica = replica(FOUR, Samples.LARGE_CACHE)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), stored);
            replica.run(grouping, HalfEpoch.arrivalsOf(2), new Edges(0));
            replica.rewriteAll(2);
            replica.run(grouping, HalfEpoch.arrivalsOf(3), recent);
            List<Credits> credits = replica.run(grouping, HalfEpoch.arrivalsOf(4), Edges.wrap(1, 2));
            assertThat(credits.stream().mapToLong(Credits::triangles).sum()).isEqualTo(60_000);
            assertThat(replica.sent.stream()
                            .mapToInt(bytes -> bytes.length)
                            .max()
                            .orElseThrow())
                    .isLessThan(16_000 / groups);
        }
    }

    @Test
    void anOrdinaryPassTakesOneRoundAndACostlyOneStaysWithinItsBudget() {
        Grouping grouping = new Grouping(FOUR, 4, Grouping.USUAL_LONG_ROW, NO_LIMIT, 20_000);
        Edges history = new Edges(0);
        Edges costly = new Edges(0);
        for (int person = 1; person <= 1_000; person++) {
            for (int contact = 1; contact <= 200; contact++) {
                add(history, person, 47_000_000_000L + 1_000_000L * contact);
            }
            add(costly, person, person + 1);
        }
        try (Replica replica = replica(FOUR, Samples.LARGE_CACHE)) {
            replica.run(Grouping.ofParts(FOUR, 4), HalfEpoch.arrivalsOf(1), history);
            assertThat(replica.rounds).isEqualTo(1);
            List<Credits> credits = replica.run(grouping, HalfEpoch.arrivalsOf(2), costly);
            assertThat(credits.stream().mapToLong(Credits::triangles).sum()).isEqualTo(999 * 200);
            assertThat(replica.bytesBetweenGroups).isGreaterThan(400_000);
            assertThat(replica.sent).allMatch(bytes -> bytes.length < 8_000);
        }
    }

    @Test
    void repeatsCostOneReadEachInFewBatches() {
        Grouping grouping = Grouping.ofParts(FOUR, 1);
        Edges history = new Edges(0);
        Edges repeats = new Edges(0);
        Samples.carrierRows(new Random(1), 400, 200).forEach((subscriber, row) -> {
            Arrays.stream(row).forEach(other -> add(history, subscriber, other));
            add(repeats, subscriber, row[0]);
        });
        try (Replica replica = replica(FOUR, Samples.LARGE_CACHE)) {
            replica.run(grouping, HalfEpoch.arrivalsOf(1), history);
            replica.rewriteAll(1);
            replica.disk.pagesRead = 0;
            replica.disk.batches = 0;
            assertThat(counts(replica.run(grouping, HalfEpoch.arrivalsOf(2), repeats)))
                    .containsExactly(new Counts());
            assertThat(replica.disk.pagesRead).isBetween(100L, 400L);
            // Two are for the lists of hubs.
            assertThat(replica.disk.batches).isLessThanOrEqualTo(6);
        }
    }

    @Test
    void aPassThatMeetsDamageChangesNothingAndCanBeRepeated() {
        Grouping grouping = new Grouping(FOUR, 1, 8, NO_LIMIT, NO_LIMIT);
        Random random = new Random(1);
        long[] people = people(random, 50);
        Edges first = records(random, people, 400);
        Edges second = records(random, people, 400);
        NaiveCounter truth = new NaiveCounter();
        truth.apply(first, false);
        truth.apply(second, false);
        try (Replica replica = replica(FOUR, Samples.SMALL_CACHE)) {
            Counts counted = new Counts()
                    .add(replica.run(grouping, HalfEpoch.arrivalsOf(1), first).getFirst(), 1);
            replica.rewriteAll(1);
            List<Digest> before = replica.digests();
            byte[] page = replica.disk.pagesOf(replica.shards.getLast().file()).getFirst();
            page[20] ^= 1;
            assertThatThrownBy(() -> replica.run(grouping, HalfEpoch.arrivalsOf(2), second))
                    .isInstanceOf(DamagedPageException.class);
            assertThat(replica.digests()).isEqualTo(before);
            page[20] ^= 1;
            assertThat(counted.add(
                            replica.run(grouping, HalfEpoch.arrivalsOf(2), second)
                                    .getFirst(),
                            1))
                    .isEqualTo(truth.count());
        }
    }

    @Test
    void refusesStepsAndMessagesThatAreNotDue() {
        Grouping grouping = new Grouping(FOUR, 1, 0, NO_LIMIT, NO_LIMIT);
        try (Replica replica = replica(FOUR, Samples.SMALL_CACHE)) {
            ShardGroup group = replica.group(grouping, 0);
            Pass pass = group.begin(HalfEpoch.arrivalsOf(1));
            List<Message> first = pass.deduplicate(Edges.wrap(1, 2));
            assertThatThrownBy(pass::finish).isInstanceOf(IllegalStateException.class);
            List<Message> second = pass.exchange(first);
            assertThatThrownBy(() -> pass.exchange(first)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> pass.exchange(second)).isInstanceOf(IllegalStateException.class);
            assertThatThrownBy(() -> group.begin(HalfEpoch.arrivalsOf(1)).deduplicate(Edges.wrap(2, 2)))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    private static Replica replica(Sharding sharding, long cacheBytes) {
        return new Replica(sharding, EVERYTHING, Samples.ALL_CLASSES, cacheBytes);
    }

    private static List<Counts> counts(List<Credits> credits) {
        return credits.stream().map(one -> new Counts().add(one, one.sign())).toList();
    }

    /** Its limits are low enough for a few dozen people to have long rows and hubs, and to fill a round. */
    private static Grouping grouping(Random random, long seed) {
        int groups = 1 + random.nextInt(5);
        Sharding sharding = new Sharding(seed, groups * (1 + random.nextInt(4)));
        return new Grouping(sharding, groups, random.nextInt(40), random.nextInt(70), 1 << random.nextInt(4, 20));
    }

    private static long[] people(Random random, int count) {
        return LongStream.generate(() -> random.nextLong(1, Math.powExact(10L, random.nextInt(2, 16))))
                .distinct()
                .limit(count)
                .toArray();
    }

    /** The first few people are far busier than the rest. */
    private static Edges records(Random random, long[] people, int count) {
        Edges records = new Edges(count);
        while (records.size() < count) {
            int busy = random.nextInt(
                    1 + random.nextInt(1 + random.nextInt(people.length)) / (random.nextBoolean() ? 1 : 50));
            int other = random.nextInt(people.length);
            if (busy != other) {
                add(records, people[busy], people[other]);
            }
        }
        return records;
    }

    private static void add(Edges edges, long a, long b) {
        edges.add(Math.min(a, b), Math.max(a, b));
    }
}
