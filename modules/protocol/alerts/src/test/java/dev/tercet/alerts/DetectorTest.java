package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.fakes.KnownBug;
import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DetectorTest {
    private static final AlertTuning TUNING = Tuning.SHIPPED.alerts();
    private static final long START = Traffic.START;
    private static final List<Long> SIX = numbers(1, 6);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aGroupThatFormsAtTheNetworksPaceIsNoRingButTheSameGroupInTwoSecondsIs() {
        Traffic traffic = strangers(600);
        connect(traffic, numbers(1, 10), START - 600_000, 1_200_000);
        connect(traffic, numbers(11, 20), START + 300_000, 2_000);
        assertThat(found(traffic)).containsExactly(numbers(11, 20));
    }

    @Test
    void neitherOneOffContactsNorASharedHubHideARing() {
        Traffic traffic = strangers(120);
        long hub = 99;
        LongStream.range(0, 5_000).forEach(caller -> traffic.call(hub, 1_000 + caller, START));
        for (long member : SIX) {
            LongStream.range(0, 1_200).forEach(_ -> traffic.call(member, stranger(), START + random.nextInt(100_000)));
            traffic.call(member, hub, START + 60_000);
        }
        connect(traffic, SIX, START + 60_000, 2_000);
        assertThat(found(traffic)).containsExactly(SIX);
    }

    /** One pair uses up the search's steps, and twenty-five also use up the room for contacts. */
    @ParameterizedTest
    @ValueSource(ints = {1, 25})
    void pairsWhoCallTheSameCrowdHideNoRing(int pairs) {
        Traffic traffic = strangers(5);
        for (long one = 100; one < 100 + 2 * pairs; one += 2) {
            traffic.call(one, one + 1, START + 1_000);
            for (long person = 0; person < 1_999; person++) {
                traffic.call(one, 10_000 * one + person, START + 1_000);
                traffic.call(one + 1, 10_000 * one + person, START + 1_000);
            }
        }
        connect(traffic, numbers(1, 12), START + 3_000, 500);
        Detector detector = new Detector(new ReplayedGraph(traffic), TUNING, Supplier::get);

        assertThat(detector.scan(START, START + 5_000, START - 600_000, Lists.EMPTY))
                .map(Ring::members)
                .contains(numbers(1, 12));
        assertThat(detector.wasCutShort()).isEqualTo(pairs > 1);
    }

    @Test
    void aPairWhoseCallsAreMostOfASmallNetworkHidesNoRingOfTheSameSecond() {
        Traffic traffic = new Traffic(10);
        traffic.call(100, 101, START + 1_000);
        for (long person = 1_000; person < 3_000; person++) {
            traffic.call(100, person, START + 1_000);
            traffic.call(101, person, START + 1_000);
        }
        connect(traffic, numbers(1, 12), START + 1_000, 1);
        assertThat(found(traffic)).containsExactly(numbers(1, 12));
    }

    @Test
    void aLateScanFindsARingWithoutPastCounts() {
        Traffic traffic = strangers(5);
        connect(traffic, numbers(1, 12), START + 3_000, 500);
        ReplayedGraph graph = new ReplayedGraph(traffic);
        graph.isLate = true;

        assertThat(new Detector(graph, TUNING, Supplier::get).scan(START, START + 5_000, START - 600_000, Lists.EMPTY))
                .map(Ring::members)
                .containsExactly(numbers(1, 12));
    }

    @Test
    void stagesThatAreFurtherApartThanTheGraphRemembersAreOneRing() {
        Traffic traffic = strangers(4_000);
        connect(traffic, numbers(1, 4), START + 10_000, 500);
        connect(traffic, numbers(5, 8), START + 1_900_000, 500);
        connect(traffic, numbers(1, 8), START + 3_900_000, 500);
        assertThat(scan(traffic).getLast().reason())
                .startsWith("8 numbers made 28 of their 28 possible links, whose first calls were made in 3 bursts");
    }

    @Test
    void oldFriendsWhoGainAMemberAreNoRing() {
        Traffic traffic = strangers(60);
        connect(traffic, numbers(1, 12), START - 3 * 86_400_000L, 1_000);
        connect(traffic, numbers(1, 13), START + 30_000, 1_000);
        assertThat(found(traffic)).isEmpty();
    }

    @Test
    void suddenHouseholdsDoNotFillTheList() {
        Traffic traffic = strangers(300);
        for (int household = 0; household < 250; household++) {
            connect(traffic, numbers(100 + 4 * household, 103 + 4 * household), START + 1_000L * household, 1_000);
        }
        connect(traffic, SIX, START + 200_000, 1_000);
        assertThat(found(traffic)).contains(SIX).hasSizeLessThan(25);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 600})
    void aRingThatFormsInRandomOrderIsOneAlert(int seconds) {
        int rings = 24;
        Traffic traffic = new Traffic(seconds + 20);
        for (long stamp = START - 6 * 3_600_000; stamp < traffic.end; stamp += 100) {
            traffic.call(stranger(), stranger(), stamp);
        }
        for (long first = 100; first <= 100 * rings; first += 100) {
            for (long one = first; one < first + 20; one++) {
                for (long other = first; other < one; other++) {
                    if (random.nextInt(10) > 0) {
                        traffic.call(one, other, START + random.nextInt(seconds * 1_000));
                    }
                }
            }
        }
        List<Summary> raised = new Trial().alerts(traffic);
        assertThat(raised).hasSizeLessThanOrEqualTo(rings + 2);
        assertThat(raised)
                .filteredOn(Summary::isListed)
                .hasSize(rings)
                .allMatch(alert -> alert.members().size() == 20);
    }

    /** The edges that close the triangles are the watched number's own, or those between its old contacts. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tenTrianglesOfAWatchedNumberWithinAnHourRaiseAnAlertHoweverOldTheirOtherEdges(boolean closedByItself) {
        Traffic traffic = strangers(3_000);
        for (long watched : List.of(1L, 2L)) {
            for (int triangle = 0; triangle < (watched == 1 ? 10 : 9); triangle++) {
                long one = 100 * watched + 2 * triangle;
                long closing = START + 1_000 + 300_000L * triangle;
                long old = START - 7_200_000;
                traffic.call(one, one + 1, closedByItself ? old : closing);
                traffic.call(watched, one, closedByItself ? closing : old);
                traffic.call(watched, one + 1, closedByItself ? closing : old);
            }
        }
        Lists lists = Lists.EMPTY.with(
                Alerts.ListName.WATCH,
                List.of(new Alerts.Listed(1, "nils", 0, ""), new Alerts.Listed(2, "nils", 0, "")));
        assertThat(scan(traffic, lists)).isNotEmpty().allSatisfy(ring -> {
            assertThat(ring.members()).hasSize(21).startsWith(1L);
            assertThat(ring.reason()).startsWith("A number on the watch-list closed 10 triangles");
        });
    }

    @Test
    void aWatchedNumberRaisesAnAlertAtItsOwnThresholdThoughThousandsHaveClosedMore() {
        Traffic traffic = new Traffic(5);
        for (long first = 1_000; first < 1_000 + 2L * TUNING.surgers; first += 4) {
            connect(traffic, numbers(first, first + 3), START + 1_000, 1);
        }
        for (long one : List.of(100L, 200L)) {
            traffic.call(one, one + 1, START - 7_200_000);
            traffic.call(1, one, START + 1_000);
            traffic.call(1, one + 1, START + 1_000);
        }
        IntFunction<List<Ring>> raisedAt = threshold -> scan(
                traffic,
                Lists.EMPTY.with(Alerts.ListName.WATCH, List.of(new Alerts.Listed(1, "nils", 0, "", threshold))));
        assertThat(raisedAt.apply(2)).map(Ring::members).containsExactly(List.of(1L, 100L, 101L, 200L, 201L));
        assertThat(raisedAt.apply(3)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 4000", "40, 150"})
    void watchedNumbersPassTheirThresholdsAmongTheLastOfManyContacts(int watched, int contacts) {
        Traffic traffic = new Traffic(5);
        for (long number = 1; number <= watched; number++) {
            long last = 10_000 * number + contacts;
            for (long contact = last - contacts + 1; contact <= last; contact++) {
                traffic.backfill(number, contact);
            }
            for (long one = last - 19; one < last; one += 2) {
                traffic.call(one, one + 1, START + 1_000);
            }
        }
        assertThat(scan(traffic, watching(watched)))
                .map(ring -> ring.members().getFirst())
                .containsExactlyInAnyOrderElementsOf(numbers(1, watched));
    }

    @Test
    void aWatchedNumberPassesItsThresholdBesideARingOfItsOwn() {
        Traffic traffic = tenTrianglesFor(1);
        connect(traffic, List.of(1L, 2L, 3L), START + 1_000, 1);
        assertThat(scan(traffic, watching(1))).anyMatch(ring -> ring.members().containsAll(numbers(1_000, 1_019)));
    }

    @Test
    void soDoHundredsInOneWindow() {
        assertThat(scan(tenTrianglesFor(300), watching(300)).size())
                .as("the watched numbers that raised an alert")
                .isEqualTo(300);
    }

    @Test
    void soDoesOneThatIsNotAmongTheTopInALateScan() {
        Traffic traffic = tenTrianglesFor(1);
        for (long first = 100_000; first < 100_000 + 2L * TUNING.surgers; first += 7) {
            connect(traffic, numbers(first, first + 6), START + 1_000, 1);
        }
        ReplayedGraph graph = new ReplayedGraph(traffic);
        graph.isLate = true;
        assertThat(new Detector(graph, TUNING, Supplier::get).scan(START, START + 5_000, START - 60_000, watching(1)))
                .anyMatch(ring -> ring.members().contains(1L));
    }

    private static Traffic tenTrianglesFor(int watched) {
        Traffic traffic = new Traffic(5);
        for (long number = 1; number <= watched; number++) {
            for (long one = 1_000 * number; one < 1_000 * number + 20; one += 2) {
                traffic.backfill(number, one);
                traffic.backfill(number, one + 1);
                traffic.call(one, one + 1, START + 1_000);
            }
        }
        return traffic;
    }

    private static Lists watching(int upTo) {
        return Lists.EMPTY.with(
                Alerts.ListName.WATCH,
                numbers(1, upTo).stream()
                        .map(number -> new Alerts.Listed(number, "nils", 0, ""))
                        .toList());
    }

    @Test
    void aBulkLoadIsNoRing() {
        Traffic traffic = new Traffic(20);
        for (int circle = 0; circle < 500; circle++) {
            connect(traffic, numbers(1 + 8 * circle, 8 + 8 * circle), START + 5_000, 1_000);
        }
        assertThat(found(traffic)).isEmpty();
    }

    /** Its 1,500 circles raised six alerts when the growth still excused every group. */
    @Test
    void aNetworkThatQuadruplesInTwoMinutesHidesNoRingOfFreshNumbers() {
        Traffic traffic = Boom.generate(4, 10_000, 120);
        Trial trial = new Trial().run(traffic);

        assertThat(traffic.rings.subList(0, 4)).map(Traffic.Planted::members).isSubsetOf(trial.raised);
        assertThat(trial.raised).as("%s", trial).hasSizeLessThan(16);
    }

    @Test
    void norARingOfTwelveAmongItsNewcomers() {
        Traffic traffic = Boom.generate(5, 3_000, 120);
        Trial trial = new Trial().run(traffic);

        assertThat(trial.toString()).contains("mixed 12 1/1");
    }

    /** Its 840 circles raised about 200 alerts when each link was excused by itself. */
    @Test
    void growthThatBringsWholeCirclesByTheThousandRaisesFewOfThem() {
        Traffic traffic = Boom.generate(4, 10_000, 120, 14);
        Trial trial = new Trial().run(traffic);

        assertThat(traffic.rings.subList(0, 4)).map(Traffic.Planted::members).isSubsetOf(trial.raised);
        assertThat(trial.raised).as("%s", trial).hasSizeLessThan(50);
    }

    @Test
    @KnownBug(page = "small-rings-amid-growth", failsWith = "the rings among newcomers")
    void norOneAmongItsNewcomers() {
        Traffic traffic = Boom.generate(4, 10_000, 120);
        Trial trial = new Trial().run(traffic);

        assertThat(trial.recall()).as("%s", trial).isGreaterThanOrEqualTo(0.5);
        assertThat(trial.recall()).as("the rings among newcomers: %s", trial).isOne();
    }

    @Test
    void findsNineSlowRingsInTenAndMostAlertsAreTrue() {
        Trial trial = new Trial().run(Country.fortnight(2, 10_000, 40));
        assertThat(trial.recall()).as("%s", trial).isGreaterThanOrEqualTo(0.9);
        assertThat(trial.precision()).as("%s", trial).isGreaterThanOrEqualTo(0.5);
    }

    @Test
    @Tag("slow")
    void findsNineRingsInTenAndMostAlertsAreTrue() {
        Trial trial = new Trial().run(Town.generate(1, 10_000, 3_600, 300));
        assertThat(trial.recall()).as("%s", trial).isGreaterThanOrEqualTo(0.9);
        assertThat(trial.precision()).as("%s", trial).isGreaterThanOrEqualTo(0.5);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300_000, 86_400_000})
    void theSameCallsRaiseTheSameAlertsLiveOrInFiles(long fileMillis) {
        Traffic traffic = new Traffic(86_400);
        LongStream.range(0, 100_000).forEach(_ -> traffic.backfill(stranger(), stranger()));
        connect(traffic, numbers(1, 5), START + 30_000, 60_000);
        connect(traffic, numbers(11, 18), START, 3_600_000);
        connect(traffic, numbers(21, 28), START, 86_400_000);
        List<Long> household = numbers(31, 35);
        connect(traffic, household, START, 1_800_000);
        List<Long> team = numbers(41, 50);
        team.forEach(member -> traffic.backfill(member, 51));
        connect(traffic, team, START, 3_600_000);
        List<Long> schoolClass = numbers(61, 85);
        traffic.connect(schoolClass, () -> random.nextInt(5) < 2, () -> START + random.nextDouble(7_200_000));

        assertThat(new Trial(fileMillis, 0).alerts(traffic))
                .map(Summary::members)
                .containsExactlyInAnyOrder(numbers(1, 5), numbers(11, 18), numbers(21, 28));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 86_400_000})
    void aRingThatLaterMeltsIntoALooseGroupIsRaisedFromAFileToo(long fileMillis) {
        Traffic traffic = new Traffic(86_400);
        LongStream.range(0, 100_000).forEach(_ -> traffic.backfill(stranger(), stranger()));
        connect(traffic, SIX, START + 30_000, 60_000);
        traffic.connect(
                numbers(1, 14), () -> random.nextInt(5) < 2, () -> START + random.nextDouble(600_000, 7_200_000));

        assertThat(new Trial(fileMillis, 0).alerts(traffic))
                .singleElement()
                .matches(alert -> alert.members().containsAll(SIX));
    }

    @Test
    void victimsWhomAllItsMembersCallDoNotHideARing() {
        Traffic traffic = strangers(120);
        List<Long> ring = numbers(1, 8);
        numbers(100, 150).forEach(victim -> ring.forEach(member -> traffic.call(member, victim, START + 60_000)));
        connect(traffic, ring, START + 60_000, 2_000);
        assertThat(found(traffic)).anyMatch(members -> members.containsAll(ring));
    }

    @Test
    void slowRingsAreFoundByTheirCluesWhereNoSurgeShowsThem() {
        Trial trial = new Trial(0, 2.5).run(Province.generate(2, 12_000, 20));
        assertThat(trial.recall()).as("%s", trial).isGreaterThanOrEqualTo(0.8);
    }

    @Test
    void theLeadsThatAScanHasRoomForAtTheRealRateFindMostRings() {
        Trial trial = new Trial(0, 2.5, 0.5).run(Province.generate(2, 30_000, 100));

        assertThat(trial.reads.perScan(trial.reads.rows))
                .as("%s", trial)
                .isLessThan(TUNING.rowsPerScan(100_000_000_000L));
        assertThat(trial.reads.datedRows).as("%s", trial).isLessThan(trial.reads.contacts / 5);
        assertThat(trial.recall()).as("%s", trial).isGreaterThanOrEqualTo(0.8);
    }

    /** Strangers call each other 50 times a second, and have done so for ten minutes. */
    private Traffic strangers(int seconds) {
        Traffic traffic = new Traffic(seconds);
        for (long stamp = START - 600_000; stamp < traffic.end; stamp += 20) {
            traffic.call(stranger(), stranger(), stamp);
        }
        return traffic;
    }

    private long stranger() {
        return random.nextLong(10_000, 1_000_000);
    }

    private void connect(Traffic traffic, List<Long> members, long from, int spanMillis) {
        for (long one : members) {
            members.stream()
                    .filter(other -> other < one)
                    .forEach(other -> traffic.call(one, other, from + random.nextInt(spanMillis)));
        }
    }

    private static List<List<Long>> found(Traffic traffic) {
        List<List<Long>> groups =
                scan(traffic).stream().map(Ring::members).distinct().toList();
        // A scan may catch a ring halfway.
        return groups.stream()
                .filter(part ->
                        groups.stream().noneMatch(whole -> whole.size() > part.size() && whole.containsAll(part)))
                .toList();
    }

    private static List<Ring> scan(Traffic traffic) {
        return scan(traffic, Lists.EMPTY);
    }

    private static List<Ring> scan(Traffic traffic, Lists lists) {
        Detector detector = new Detector(new ReplayedGraph(traffic), TUNING, Supplier::get);
        List<Ring> rings = new ArrayList<>();
        for (long stamp = START; stamp <= traffic.end; stamp += TUNING.stepMillis) {
            rings.addAll(detector.scan(stamp - TUNING.stepMillis, stamp, stamp - TUNING.lookBackS * 1000L, lists));
        }
        return rings;
    }

    private static List<Long> numbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }
}
