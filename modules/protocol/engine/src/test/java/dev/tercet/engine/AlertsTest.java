package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.ListName;
import dev.tercet.api.Alerts.State;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole engines on the simulated runtime. Node a-1 scans for rings while it is up. */
@Tag("slow")
class AlertsTest {
    private static final long SCANNED_MILLIS = 15_000;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long DAY_MILLIS = 24 * HOUR_MILLIS;
    private static final Alerts.Filter ALL = new Alerts.Filter(0, Set.of(), null);
    private static final Tuning CRAMPED = Tuning.from(new Draw() {
        @Override
        public long within(long shipped, long least, long most) {
            return shipped;
        }

        @Override
        public boolean cramped() {
            return true;
        }
    });

    private Topology topology = Topologies.of(3, 2);
    private final Map<String, Engine> engines = new TreeMap<>();
    private final List<String> delivered = new ArrayList<>();
    private World world;
    private Tuning tuning = Tuning.SHIPPED;
    private boolean isReceiverUp = true;
    private boolean isWatching = true;

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aRingThatGrowsStaysOneAlertWithItsEdgesAsEvidence() {
        start(1);
        long first = save(clique(ring(0, 6)));
        world.runFor(SCANNED_MILLIS);
        long second = save(clique(ring(0, 9)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("b-2")).singleElement().satisfies(alert -> {
            assertThat(alert.members()).isEqualTo(ring(0, 9));
            assertThat(alert.formed()).isEqualTo(first);
            assertThat(alert.closed()).isEqualTo(84);
            assertThat(alert.reason()).startsWith("9 numbers made 36 of their 36 possible links");
        });
        List<Alerts.Edge> edges = ask("c-1", alerts -> alerts.get(1)).edges();
        assertThat(edges).filteredOn(edge -> edge.stamp() == first).hasSize(15);
        assertThat(edges).filteredOn(edge -> edge.stamp() == second).hasSize(21);
        assertThat(edges).allSatisfy(edge -> assertThat(edge.firstSeen()).isEqualTo(edge.stamp() / 60_000 * 60_000));
    }

    @ParameterizedTest
    @EnumSource(names = {"FRAUD", "BENIGN"})
    void aClosedAlertThatGainsMembersIsNewAgainAndKeepsItsVerdict(State verdict) {
        start(20);
        raise(0);
        Alerts.Details judged =
                ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(verdict, "nils", null, null), "nils"));
        long stamp = save(clique(ring(0, 16)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-2")).singleElement().satisfies(alert -> {
            assertThat(alert.members()).isEqualTo(ring(0, 16));
            assertThat(alert.state()).isEqualTo(State.NEW);
        });
        assertThat(ask("c-1", alerts -> alerts.get(1)).verdicts())
                .containsExactly(
                        new Alerts.Verdict(verdict, "nils", judged.alert().updated(), ring(0, 8), judged.edges()));
        Alerts.Edit unawares =
                new Alerts.Edit(verdict, null, null, null, null, judged.edges().size(), null);
        assertThatThrownBy(() -> ask("b-1", alerts -> alerts.edit(1, unawares, "nils")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);

        long number = ring(0, 8).getFirst();
        world.machine("b-2").run(() -> engines.get("b-2").alerts().forget(List.of(number), stamp));
        assertThat(ask("c-1", alerts -> alerts.get(1)).verdicts())
                .singleElement()
                .satisfies(left -> {
                    assertThat(left.members()).isEqualTo(ring(0, 8).subList(1, 8));
                    assertThat(left.edges()).hasSize(21).isSubsetOf(judged.edges());
                });
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "FRAUD"})
    void aClosedAlertIsReopenedWhenItsRingMergesWithAnother(State ofTheOther) {
        start(29);
        raise(0);
        raise(1);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(ofTheOther, null, null, null), "nils"));
        ask("b-1", alerts -> alerts.edit(2, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        List<Long> both =
                Stream.concat(ring(0, 8).stream(), ring(1, 8).stream()).sorted().toList();
        save(clique(both));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).hasSize(2).noneMatch(alert -> alert.state() == State.FRAUD);
        Alerts.Details second = ask("c-1", alerts -> alerts.get(2));
        assertThat(second.alert().state()).isEqualTo(State.NEW);
        assertThat(second.alert().members()).isEqualTo(both);
        assertThat(second.verdicts()).map(Alerts.Verdict::members).containsExactly(ring(1, 8));
    }

    @Test
    void openAlertsThatTurnOutToBeOneRingAreListedOnceAndPointToEachOther() {
        start(29);
        raise(0);
        raise(1);
        ask("b-1", alerts -> alerts.edit(2, new Alerts.Edit(State.OPEN, "nils", null, null), "nils"));
        List<Long> both =
                Stream.concat(ring(0, 8).stream(), ring(1, 8).stream()).sorted().toList();
        save(clique(both));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).singleElement().satisfies(whole -> {
            assertThat(whole.members()).isEqualTo(both);
            assertThat(whole.owner()).isEqualTo("nils");
        });
        assertThat(ask("c-1", alerts -> alerts.get(2)).history().getLast().text())
                .contains("alert #1");
        assertThat(ask("c-1", alerts -> alerts.feed(0, 10)).alerts())
                .map(Alerts.Alert::partOf)
                .containsExactly("2", null);
    }

    @Test
    void aPartTakesNoVerdictButThatOfItsWhole() {
        mergeTheSecondAlertIntoTheFirst();
        Alerts.Edit fraud = new Alerts.Edit(State.FRAUD, null, null, null);

        assertThatThrownBy(() -> ask("b-1", alerts -> alerts.edit(2, fraud, "kari")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                .hasMessageContaining("a part of alert #1");
        ask("b-1", alerts -> alerts.edit(1, fraud, "nils"));
        ask("b-1", alerts -> alerts.edit(2, fraud, "kari"));

        assertThat(list("a-1")).map(Alerts.Alert::state).containsExactly(State.FRAUD, State.FRAUD);
    }

    @Test
    void theWholeShowsEachNoteOfAPartOnce() {
        mergeTheSecondAlertIntoTheFirst();

        for (String node : List.of("b-1", "c-2")) {
            ask(node, alerts -> alerts.edit(2, note("after").withId("retried"), "kari"));
        }

        assertThat(ask("c-1", alerts -> alerts.get(1)).notes())
                .map(note -> note.author() + "|" + note.text())
                .containsExactly(
                        "kari|On alert #2, a part of this ring: before",
                        "kari|On alert #2, a part of this ring: after");
        assertThat(ask("c-1", alerts -> alerts.get(2)).notes())
                .map(Alerts.Note::text)
                .containsExactly("before", "after");
    }

    private void mergeTheSecondAlertIntoTheFirst() {
        start(29);
        raise(0);
        raise(1);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.OPEN, "nils", null, null), "nils"));
        ask("b-1", alerts -> alerts.edit(2, new Alerts.Edit(State.OPEN, "kari", "before", null), "kari"));
        save(clique(Stream.concat(ring(0, 8).stream(), ring(1, 8).stream()).toList()));
        world.runFor(SCANNED_MILLIS);
    }

    @Test
    void aPartThatAnAnalystHasWorkedOnStaysListed() {
        start(29);
        raise(0);
        raise(1);
        save(clique(Stream.concat(ring(0, 8).stream(), ring(1, 8).stream()).toList()));
        world.runFor(SCANNED_MILLIS);
        assertThat(list("a-1")).hasSize(1);

        long part = list("a-1").getFirst().id().equals("1") ? 2 : 1;
        ask("b-1", alerts -> alerts.edit(part, new Alerts.Edit(null, null, "Written meanwhile", null), "kari"));
        assertThat(list("a-1")).hasSize(2);
    }

    @Test
    void aVerdictCoversNoNewcomerWhoHasTakenAnErasedMembersPlace() {
        start(29);
        raise(0);
        List<Long> seen = ring(0, 8);
        List<Long> now = ring(0, 9).subList(1, 9);
        world.machine("b-2").run(() -> engines.get("b-2").privacy().erase(List.of(seen.getFirst())));
        world.runFor(SCANNED_MILLIS);
        save(clique(now));
        world.runFor(SCANNED_MILLIS);
        assertThat(ask("a-1", alerts -> alerts.get(1)).edges()).hasSize(28);

        for (List<Long> members : Arrays.asList(null, seen)) {
            assertThatThrownBy(() -> judge(28, members)).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        }
        assertThat(judge(28, now).alert().state()).isEqualTo(State.BENIGN);
    }

    private Alerts.Details judge(int edges, List<Long> members) {
        return ask(
                "b-1",
                alerts -> alerts.edit(
                        1, new Alerts.Edit(State.BENIGN, null, null, null, null, edges, null, members), "kari"));
    }

    @Test
    void aReaderThatIsBehindGetsEveryVerdict() {
        start(29);
        raise(0);
        for (int edit = 0; edit < 30; edit++) {
            State state = edit % 2 == 0 ? State.FRAUD : State.OPEN;
            ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(state, null, null, null), "kari"));
        }
        assertThat(ask("c-1", alerts -> alerts.events(0, 100)).events()).hasSize(31);
    }

    @Test
    void aBackfillThatClosesAWatchedNumbersTrianglesRaisesNothing() {
        start(29);
        List<Long> numbers = ring(0, 13);
        ask("c-1", alerts -> alerts.add(ListName.WATCH, numbers.getFirst(), "", "nils"));
        Edges calls = new Edges(0);
        Edges old = new Edges(0);
        for (int i = 1; i < numbers.size(); i++) {
            calls.add(numbers.getFirst(), numbers.get(i));
            old.add(numbers.get(i), numbers.get(i % 12 + 1));
        }
        save(calls);
        world.runFor(SCANNED_MILLIS);
        world.await(send(new Ingest.Batch(null, 0, old)
                .withCalledAt(world.nowMillis() - 30 * 86_400_000L)
                .asBackfill()));
        world.runFor(SCANNED_MILLIS);
        assertThat(list("a-1")).isEmpty();
    }

    @Test
    void aNumberLeadsToItsAlertsAndAThresholdOutlivesLaterNotes() {
        start(29);
        raise(0);
        raise(1);
        ask("b-1", alerts -> alerts.edit(2, new Alerts.Edit(State.FRAUD, null, null, null), "nils"));
        long member = ring(1, 8).getLast();
        assertThat(ask("c-1", alerts -> alerts.list(new Alerts.Filter(0, Set.of(), null, member), 10, null))
                        .alerts())
                .map(Alerts.Alert::id)
                .containsExactly("2");

        ask("a-1", alerts -> alerts.add(ListName.WATCH, member, "", 3, "nils"));
        assertThat(ask("c-1", alerts -> alerts.add(ListName.WATCH, member, "Confirmed.", "kari"))
                        .numbers())
                .map(Alerts.Listed::threshold)
                .containsExactly(3);
    }

    @Test
    void anAlertWithOnlyANoteStaysListedWhenItsRingMerges() {
        start(29);
        raise(0);
        raise(1);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(null, null, "seen before", null), "kari"));
        ask("b-1", alerts -> alerts.edit(2, new Alerts.Edit(null, null, "the police have asked", null), "nils"));
        save(clique(
                Stream.concat(ring(0, 8).stream(), ring(1, 8).stream()).sorted().toList()));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).map(Alerts.Alert::id).containsExactlyInAnyOrder("1", "2");
    }

    /** The first stage is too small for an alert, and the second would be mostly old links without it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstStageOfARingIsRememberedAcrossAFailover(boolean failsOver) {
        formAFirstStage();
        world.runFor(30_000);
        if (failsOver) {
            world.machine("a-1").kill();
            world.runFor(5_000);
        }

        save(clique(ring(0, 5)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("b-2")).map(Alerts.Alert::members).containsExactly(ring(0, 5));
    }

    @Test
    void aFirstStageIsStoredNowhereButInTheGraph() {
        formAFirstStage();
        assertThat(ring(0, 4)).allMatch(number -> nodesThatHold(number).isEmpty());
    }

    @Test
    void aRingThatGrowsAfterAFailoverIsReopenedThoughTheGraphNoLongerDatesItsEdges() {
        topology = Topologies.of(3, 2, Settings.DEFAULT.withEpochs(1_000, 1));
        start(21);
        raise(0);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, "nils", null, null), "nils"));
        world.runFor(1_000L * tuning.alerts().lookBackS);
        world.machine("a-1").kill();
        boot(world.machine("a-1"));
        world.runFor(SCANNED_MILLIS);

        save(clique(ring(0, 9)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("b-2")).singleElement().satisfies(alert -> {
            assertThat(alert.members()).isEqualTo(ring(0, 9));
            assertThat(alert.state()).isEqualTo(State.NEW);
        });
    }

    @Test
    void theEvidenceOfAClosedAlertStaysAsItWasJudged() {
        start(21);
        List<Long> members = ring(0, 12);
        Edges most = clique(members.subList(0, 11));
        most.addAll(star(members.getLast(), members.subList(0, 8)));
        save(most);
        world.runFor(SCANNED_MILLIS);
        Alerts.Details judged =
                ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, null, null, null), "nils"));
        save(clique(members));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).containsExactly(judged.alert());
        assertThat(ask("c-1", alerts -> alerts.get(1)).edges()).isEqualTo(judged.edges());
    }

    /** With tiny sizes an alert is kept for three minutes. */
    @Test
    void anAlertNearItsEndDoesNotTakeANewRingWithIt() {
        tuning = CRAMPED;
        start(22);
        raise(0);
        world.runFor(140_000);
        save(clique(ring(0, 20)));
        world.runFor(60_000);

        assertThat(list("a-1")).map(Alerts.Alert::members).containsExactly(ring(0, 20));
    }

    /** The scanning node dies at another point of each ring's scan, or is paused, or is cut off. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachRingIsRaisedOnceAndDeliveredAcrossFailovers(long seed) {
        start(seed);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://hooks.example/secret", null)));
        int rings = 10;
        for (int ring = 0; ring < rings; ring++) {
            save(clique(ring(ring, 5 + ring)));
            world.runFor(3_000 + 700L * ring);
            switch (ring % 3) {
                case 0 -> world.machine("a-1").losePower();
                case 1 -> world.machine("a-1").pause();
                default -> world.cutSite(0);
            }
            world.runFor(9_000);
            world.heal();
            if (ring % 3 == 0) {
                boot(world.machine("a-1"));
            } else if (ring % 3 == 1) {
                world.machine("a-1").resume();
            }
            world.runFor(6_000);
        }
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(ask("c-2", alerts -> alerts.feed(0, 100)).alerts())
                .map(Alerts.Alert::members)
                .isEqualTo(IntStream.range(0, rings)
                        .mapToObj(ring -> ring(ring, 5 + ring))
                        .toList());
        assertThat(delivered.stream().distinct())
                .isEqualTo(IntStream.rangeClosed(1, rings)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    @Test
    void aRingThatFormsEarlyInAnOutageLongerThanTheHistoryIsRaised() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 30, null));
        start(3);
        world.runFor(SCANNED_MILLIS);
        world.cutSite(2);
        world.runFor(10_000);
        save(clique(ring(0, 7)));
        world.runFor(300_000);

        world.heal();
        world.runFor(60_000);

        assertThat(list("b-2")).extracting(Alerts.Alert::members).containsExactly(ring(0, 7));
    }

    @Test
    void aWatchedNumberThatPassesItsThresholdEarlyInALongOutageIsRaised() {
        long watched = 1_000_009_000;
        Edges closing = watchWithAShortHistory(watched);
        Counters scanner = world.machine("a-1").platform().counters();
        world.cutSite(2);
        world.runFor(20_000);
        save(closing);
        world.runFor(300_000);

        world.heal();
        world.runFor(60_000);

        assertThat(list("b-2"))
                .singleElement()
                .satisfies(alert -> assertThat(alert.members()).contains(watched));
        assertThat(scanner.get(Counter.ALERT_SCAN_GAPS)).isZero();
    }

    @Test
    void alsoIfAnErasureIsInterruptedLaterInThatOutage() {
        Edges closing = watchWithAShortHistory(1_000_009_000);
        world.cutSite(2);
        for (int call = 0; call < 60; call++) {
            save(Edges.wrap(1_000_008_000 + call, 1_000_008_500 + call));
            world.runFor(10_000);
        }
        save(closing);
        world.runFor(60_000);
        Machine eraser = world.machine("b-2");
        AtomicBoolean isSaved = new AtomicBoolean();
        world.onOpen(
                (opener, path) -> isSaved.compareAndSet(false, opener.equals(eraser) && path.startsWith("alerts/")));
        var reply = eraser.start(() -> engines.get("b-2").privacy().erase(List.of(1_000_007_000L)));
        assertThat(world.runUntil(isSaved::get, 10_000)).isTrue();
        eraser.losePower();
        assertThat(reply).isNotCompleted();
        boot(eraser);
        world.runFor(100_000);

        world.heal();
        world.runFor(120_000);

        assertThat(list("b-2")).hasSize(1);
    }

    @Test
    void andIfTheOutageOutlastsTheLongestHoldOnTheLogs() {
        Edges closing = watch(1_000_009_000, new Settings(500, null, null, 30, null).withForgetting(0, 800));
        world.cutSite(2);
        world.runFor(10_000);
        save(Edges.wrap(1_000_008_000, 1_000_008_500));
        world.runFor(200_000);
        save(closing);
        world.runFor(100_000);

        world.heal();
        world.runFor(60_000);

        assertThat(list("b-2")).hasSize(1);
    }

    @Test
    void soIsOneThatPassesItJustBeforeALongStopOfAllNodes() {
        save(watchWithAShortHistory(1_000_009_000));
        world.machines().forEach(Machine::kill);
        world.runFor(300_000);

        world.machines().forEach(this::launch);
        world.runFor(60_000);

        assertThat(list("b-2")).hasSize(1);
    }

    /** Returns the calls with which the number passes its threshold. */
    private Edges watchWithAShortHistory(long watched) {
        return watch(watched, new Settings(500, null, null, 30, null));
    }

    private Edges watch(long watched, Settings settings) {
        topology = Topologies.of(3, 2, settings);
        start(3);
        List<Long> contacts = ring(0, 20);
        world.await(send(new Ingest.Batch(null, 0, star(watched, contacts)).asBackfill()));
        ask("a-1", alerts -> alerts.add(ListName.WATCH, watched, "", "nils"));
        world.runFor(SCANNED_MILLIS);
        return Edges.wrap(contacts.stream().mapToLong(contact -> contact).toArray());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerdictIsReopenedForANewMemberThoughTheRingNoLongerStandsOut(boolean joinsFirst) {
        start(20);
        raise(0);
        Edges calls = aJoinerAmongCouples();

        if (joinsFirst) {
            save(calls);
            world.runFor(2 * SCANNED_MILLIS);
        }
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        save(calls);
        world.runFor(SCANNED_MILLIS);

        Alerts.Alert alert = ask("c-1", alerts -> alerts.get(1)).alert();
        assertThat(alert.state()).isEqualTo(State.NEW);
        assertThat(alert.members()).isEqualTo(ring(0, 9));
    }

    @Test
    void andThoughItJoinedInTheRingsOwnMinuteAndItsStampsAreForgotten() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 30, null));
        start(20);
        world.runFor(60_000 - world.nowMillis() % 60_000 + 2_000);
        raise(0);
        save(aJoinerAmongCouples());
        world.runFor(120_000);
        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 8));

        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        world.runFor(SCANNED_MILLIS);

        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 9));
    }

    @Test
    void andThoughItCameInALaterFile() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 30, null));
        start(20);
        long called = save(Edges.wrap(1, 2)) - 3_600_000;
        world.await(send(new Ingest.Batch(null, 0, clique(ring(0, 8))).withCalledAt(called)));
        world.runFor(SCANNED_MILLIS);
        world.await(send(new Ingest.Batch(null, 0, aJoinerAmongCouples()).withCalledAt(called + 120_000)));
        world.runFor(120_000);
        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 8));

        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        world.runFor(SCANNED_MILLIS);

        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 9));
    }

    @Test
    void andThoughTheVerdictCameInAQuietOutage() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 30, null));
        start(20);
        raise(0);
        save(aJoinerAmongCouples());
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 8));
        world.cutSite(2);
        world.runFor(40_000);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        world.runFor(60_000);

        world.heal();
        world.runFor(60_000);

        assertThat(ask("c-1", alerts -> alerts.get(1)).alert().members()).isEqualTo(ring(0, 9));
    }

    /** These keep the grown ring from standing out. */
    private static Edges aJoinerAmongCouples() {
        List<Long> members = ring(0, 8);
        List<Long> couples = ring(1, 6);
        Edges calls = clique(ring(0, 9));
        for (int i = 0; i < couples.size(); i++) {
            calls.addAll(star(couples.get(i), List.of(couples.get(i ^ 1), members.get(i), members.get(i + 1))));
        }
        return calls;
    }

    @Test
    void andThoughManyOtherGroupsFormAtThatMoment() {
        start(20);
        raise(0);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        Edges calls = clique(ring(0, 9));
        LongStream.rangeClosed(1, 25).forEach(other -> calls.addAll(clique(ring((int) other, 12))));

        save(calls);
        world.runFor(SCANNED_MILLIS);

        Alerts.Alert alert = ask("c-1", alerts -> alerts.get(1)).alert();
        assertThat(alert.state()).isEqualTo(State.NEW);
        assertThat(alert.members()).isEqualTo(ring(0, 9));
    }

    @Test
    void thoseWhoJoinAFullRingWithAVerdictGetAnAlert() {
        start(20);
        List<Long> all = LongStream.range(1_000_000_000, 1_000_000_130).boxed().toList();
        save(clique(all.subList(0, 100)));
        world.runFor(SCANNED_MILLIS);
        ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));

        save(clique(all));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("b-2"))
                .filteredOn(alert -> alert.state() == State.NEW)
                .singleElement()
                .satisfies(alert -> assertThat(alert.members()).containsAll(all.subList(100, 130)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 36})
    void firstCallsThatComeAfterLaterOnesRaiseTheirAlert(int callsInABatch) {
        start(20);
        Edges ring = clique(ring(0, 6));
        long first = saveHoursApart(ring);

        for (int from = 0; from < ring.size(); from += callsInABatch) {
            Edges calls = new Edges(0);
            IntStream.range(from, from + callsInABatch).forEach(i -> calls.add(ring.first(i), ring.second(i)));
            saveAt(first, calls);
            world.runFor(1_000);
        }
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(list("b-2")).extracting(Alerts.Alert::members).containsExactly(ring(0, 6));
    }

    @Test
    void unlessTheyAreABackfill() {
        start(20);
        Edges ring = clique(ring(0, 6));
        long first = saveHoursApart(ring);

        world.await(send(new Ingest.Batch(null, 0, ring).withCalledAt(first).asBackfill()));
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(list("b-2")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAlsoCountTowardsAWatchedNumbersThreshold(boolean allNodesStop) {
        Edges closing = watchWithOldContacts(ring(0, 20));
        long first = saveHoursApart(closing);

        saveAt(first, closing);
        if (allNodesStop) {
            world.runFor(2_500);
            world.machines().forEach(Machine::kill);
            world.machines().forEach(this::launch);
        }
        world.runFor(3 * SCANNED_MILLIS);

        assertThat(list("b-2")).map(Alerts.Alert::reason).containsExactly(closedWithin(10, "1 min"));
    }

    @Test
    void alsoWhenTheEdgesThatSeemedToCloseItsTrianglesAreDaysOld() {
        start(20);
        long watched = 1_000_009_000;
        ask("a-1", alerts -> alerts.add(ListName.WATCH, watched, "", "nils"));
        Edges couples = couples(ring(0, 20));
        long first = saveHoursApart(couples);
        saveAt(first - HOUR_MILLIS, star(watched, ring(0, 20)));
        world.runFor(SCANNED_MILLIS);
        assertThat(list("b-2")).map(Alerts.Alert::reason).noneMatch(reason -> reason.contains("closed 10"));

        saveAt(first - 96 * HOUR_MILLIS, couples);
        world.runFor(SCANNED_MILLIS);

        assertThat(list("b-2"))
                .map(Alerts.Alert::reason)
                .anyMatch(reason -> reason.startsWith(closedWithin(10, "1 min")));
    }

    @Test
    void eachHourInWhichTheyPassAThresholdHasItsAlert() {
        Edges morning = couples(ring(0, 20));
        Edges night = couples(ring(1, 20));
        long first = saveHoursApart(watchWithOldContacts(
                Stream.concat(ring(0, 20).stream(), ring(1, 20).stream()).toList()));

        List.of(
                        send(new Ingest.Batch(null, 0, morning).withCalledAt(first)),
                        send(new Ingest.Batch(null, 0, night).withCalledAt(first - 3 * HOUR_MILLIS)))
                .forEach(world::await);
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(list("b-2")).map(alert -> alert.members().size()).containsExactly(21, 21);
    }

    /** An alert holds 49 such triangles, and the latest of 150 are others afterwards. */
    @ParameterizedTest
    @ValueSource(ints = {10, 150})
    void aThresholdThatLaterCallsHavePassedIsNotRaisedAgain(int triangles) {
        List<Long> contacts = ring(10, 2 * triangles);
        long now = save(watchWithOldContacts(contacts));
        world.runFor(SCANNED_MILLIS);

        List.of(
                        send(new Ingest.Batch(null, 0, couples(contacts.subList(0, triangles)))
                                .withCalledAt(now - 3 * HOUR_MILLIS - 120_000)),
                        send(new Ingest.Batch(null, 0, couples(contacts.subList(triangles, 2 * triangles)))
                                .withCalledAt(now - 3 * HOUR_MILLIS)))
                .forEach(world::await);
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(list("b-2")).singleElement().matches(alert -> alert.reason().contains("Earlier calls came"));
    }

    @Test
    void theyCountTowardsARingThatTookAllDay() {
        start(20);
        long now = save(Edges.wrap(1, 2));
        List<Long> members = ring(0, 7);
        world.await(send(
                new Ingest.Batch(null, 0, clique(members)).withCalledAt(now).asBackfill()));
        world.runFor(SCANNED_MILLIS);

        // Each member's links are over two hours apart.
        for (int one = 0; one < members.size(); one++) {
            for (int other = one + 1; other < members.size(); other++) {
                saveAt(now - other * 7_500_000L - one * 60_000L, Edges.wrap(members.get(one), members.get(other)));
            }
        }
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(list("b-2")).hasSize(1);
    }

    /** With tiny sizes, a part searches eight lowered edges in each scan. */
    @Test
    void whatIsStillToBeSearchedOutlivesTheScanningNode() {
        tuning = CRAMPED;
        start(20);
        long now = save(Edges.wrap(1, 2));
        Edges calls =
                couples(LongStream.range(1_000_000_000, 1_000_000_200).boxed().toList());
        List<Long> members =
                LongStream.range(1_000_005_000, 1_000_005_006).boxed().toList();
        calls.addAll(clique(members));
        world.await(send(new Ingest.Batch(null, 0, calls).withCalledAt(now).asBackfill()));
        world.runFor(SCANNED_MILLIS);

        saveAt(now - HOUR_MILLIS, calls);
        world.runFor(SCANNED_MILLIS);
        assertThat(list("b-2")).isEmpty();
        world.machine("a-1").kill();
        world.runFor(120_000);

        assertThat(list("b-2")).map(Alerts.Alert::members).containsExactly(members);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenAlertFollowsLoweredDates(boolean scannerDies) {
        start(20);
        long now = save(clique(ring(0, 6)));
        world.runFor(SCANNED_MILLIS);
        List<Alerts.Edge> before = ask("c-1", alerts -> alerts.get(1)).edges();

        long day = (now / DAY_MILLIS - 4) * DAY_MILLIS;
        world.await(send(new Ingest.Batch(null, 0, couples(ring(0, 6)))
                .withCalledAt(day + HOUR_MILLIS)
                .asBackfill()));
        if (scannerDies) {
            world.machine("a-1").kill();
        }
        world.runFor(3 * SCANNED_MILLIS);

        Alerts.Details after = ask("c-1", alerts -> alerts.get(1));
        assertThat(after.edges()).filteredOn(edge -> edge.firstSeen() == day).hasSize(3);
        assertThat(after.edges()).filteredOn(before::contains).hasSize(12);
        assertThat(after.edges()).allMatch(edge -> edge.stamp() == now);
        assertThat(list("b-2"))
                .map(Alerts.Alert::reason)
                .containsExactly(
                        "6 numbers made 12 of their 15 possible links, whose first calls were made within 1 min."
                                + " Earlier calls came after the alert was raised. Its oldest link began on "
                                + LocalDate.ofEpochDay(day / DAY_MILLIS) + ".");
    }

    @Test
    void itDoesNotWaitForScansThatAreLate() {
        start(3);
        long now = save(clique(ring(0, 6)));
        world.runFor(SCANNED_MILLIS);
        world.cutSite(2);
        for (int call = 0; call < 30; call++) {
            save(Edges.wrap(1_000_008_000 + call, 1_000_008_500 + call));
            world.runFor(10_000);
        }
        raise(1);
        long day = (now / DAY_MILLIS - 4) * DAY_MILLIS;
        saveAt(day + HOUR_MILLIS, couples(ring(0, 6)));

        world.heal();
        for (int second = 0; second < 60 && !list("b-2").getLast().reason().contains("Earlier calls"); second++) {
            world.runFor(1_000);
        }

        assertThat(list("b-2")).as("the scans have not reached the second ring").hasSize(1);
        assertThat(ask("b-2", alerts -> alerts.get(1)).edges())
                .filteredOn(edge -> edge.firstSeen() == day)
                .hasSize(3);
        world.runFor(60_000);
        assertThat(list("b-2")).hasSize(2);
    }

    /** With tiny sizes, a scan lists twelve lowered dates. */
    @Test
    void soDoesOneAmongMoreLoweredDatesThanAScanLists() {
        tuning = CRAMPED;
        start(20);
        Edges calls =
                couples(LongStream.range(1_000_000_000, 1_000_000_200).boxed().toList());
        calls.addAll(clique(ring(50, 6)));
        long now = save(calls);
        world.runFor(SCANNED_MILLIS);

        saveAt(now - 100 * DAY_MILLIS, calls);
        world.runFor(SCANNED_MILLIS);

        Alerts.Details after = ask("c-1", alerts -> alerts.get(1));
        assertThat(after.edges()).hasSize(15).allMatch(edge -> edge.firstSeen() == null);
        assertThat(after.alert().reason())
                .endsWith("is too old to have a date.")
                .doesNotContain("within");
    }

    @Test
    void edgesThatHaveExpiredKeepTheirDatesInAnAlert() {
        topology = Topologies.of(3, 2, Settings.DEFAULT.withForgetting(60, 800));
        start(20);
        raise(0);
        Alerts.Details before = ask("c-1", alerts -> alerts.get(1));
        world.runFor(120_000);

        world.machine("a-1").kill();
        world.runFor(3 * SCANNED_MILLIS);

        assertThat(ask("c-1", alerts -> alerts.get(1)).edges()).isEqualTo(before.edges());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoThoseThatExpireBeforeTheScanReadsThem(boolean theyComeBack) {
        topology = Topologies.of(3, 2, Settings.DEFAULT.withForgetting(60, 800));
        start(20);
        List<Long> members = ring(0, 40);
        long first = save(couples(members));
        world.runFor(55_000);
        while (edgesAt(Moment.LATEST) == 20) {
            world.runFor(100);
        }

        world.cutSite(2);
        Edges others = new Edges(0);
        for (int one = 0; one < 40; one++) {
            for (int other = 0; other < one / 2 * 2; other++) {
                others.add(members.get(one), members.get(other));
            }
        }
        long formed = save(others);
        world.runFor(8_000);
        long last = save(theyComeBack ? couples(members) : Edges.wrap(1, 1));
        world.heal();
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(edgesAt(Moment.asOf(last - 1_000))).isLessThan(edgesAt(Moment.asOf(formed + 2_000)));
        assertThat(ask("c-1", alerts -> alerts.get(1)).edges())
                .filteredOn(edge -> edge.stamp() < formed)
                .isNotEmpty()
                .map(Alerts.Edge::firstSeen)
                .containsOnly(first / 60_000 * 60_000);
    }

    /** Each edge comes back with an earlier date, and later batches lower that, so that every scan checks the alert. */
    @Test
    void andThoseThatComeBackWhileTheAlertIsBeingChecked() {
        topology = Topologies.of(3, 2, Settings.DEFAULT.withForgetting(60, 800));
        start(20);
        List<Long> members = ring(0, 30);
        long formed = save(clique(members));
        world.runFor(90_000);
        assertThat(edgesAt(Moment.LATEST)).isZero();

        List<CompletableFuture<Ingest.Receipt>> calls = new ArrayList<>();
        for (int one = 0; one < members.size(); one++) {
            for (int other = 0; other < one; other++) {
                Edges pair = Edges.wrap(members.get(one), members.get(other));
                calls.add(send(new Ingest.Batch(null, 0, pair)
                        .withCalledAt(formed - HOUR_MILLIS)
                        .asBackfill()));
                world.runFor(100);
            }
            calls.add(send(new Ingest.Batch(null, 0, clique(members.subList(0, one + 1)))
                    .withCalledAt(formed - (2 + one) * HOUR_MILLIS)
                    .asBackfill()));
        }
        calls.forEach(world::await);
        world.runFor(SCANNED_MILLIS);

        assertThat(ask("c-1", alerts -> alerts.get(1)).edges())
                .map(Alerts.Edge::firstSeen)
                .hasSize(435)
                .doesNotContainNull()
                .allMatch(firstSeen -> firstSeen < formed - HOUR_MILLIS);
    }

    /** The other nodes start again without their scans. Node c-2 is no site's leader, and so never takes them over. */
    @Test
    void everyNodesStatusSaysWhenTheSearchForRingsIsBehind() {
        start(20);
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(status().scannedThrough()).isGreaterThan(status().watermark() - 30_000);
        assertThat(status().searchBehind()).isEmpty();

        isWatching = false;
        world.machines().stream()
                .filter(machine -> !machine.name().equals("c-2"))
                .forEach(machine -> {
                    machine.kill();
                    boot(machine);
                });
        world.runFor(80_000);

        assertThat(status().state()).isEqualTo(Status.State.FRESH);
        assertThat(status().searchBehind()).isPresent();
    }

    private long edgesAt(Moment moment) {
        return world.machine("b-2")
                .call(() -> engines.get("b-2").answers().count(moment))
                .edges();
    }

    /** The node is paused with cases at every stage, so it has read the edges of some and has not saved them. */
    @Test
    void aCaseFollowsADateThatWasLoweredWhileItWasBeingOpened() {
        start(20);
        List<Long> pair = ring(0, 2);
        long earlier = save(couples(pair)) / 60_000 * 60_000 - HOUR_MILLIS;
        world.runFor(SCANNED_MILLIS);
        Machine opener = world.machine("c-2");
        List<CompletableFuture<Alerts.Details>> openings = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            openings.add(
                    opener.start(() -> engines.get("c-2").alerts().open(new Alerts.Case(pair, null, null), "nils")));
            world.runFor(10);
        }
        opener.pause();
        saveAt(earlier, couples(pair));
        world.runFor(SCANNED_MILLIS);
        int savedBefore = list("b-2").size();
        opener.resume();
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(openings)
                .filteredOn(opening -> !opening.isCompletedExceptionally())
                .map(opening -> world.await(opening).edges().getFirst().firstSeen())
                .filteredOn(firstSeen -> firstSeen > earlier)
                .hasSizeGreaterThan(savedBefore);
        assertThat(list("b-2"))
                .flatMap(alert -> ask("c-1", alerts -> alerts.get(Long.parseLong(alert.id())))
                        .edges())
                .map(Alerts.Edge::firstSeen)
                .containsOnly(earlier);
    }

    @Test
    void aVerdictKeepsTheDatesThatItRestedOnThoughItsAlertFollowsOnceItIsReopened() {
        start(20);
        raise(0);
        Alerts.Details judged =
                ask("b-1", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, null, null, null), "nils"));
        long earlier = judged.edges().getFirst().firstSeen() - HOUR_MILLIS;
        saveAt(earlier, couples(ring(0, 8)));
        world.runFor(SCANNED_MILLIS);
        assertThat(ask("c-1", alerts -> alerts.get(1)).edges()).isEqualTo(judged.edges());
        assertThat(list("a-1")).containsExactly(judged.alert());

        save(clique(ring(0, 9)));
        world.runFor(SCANNED_MILLIS);

        Alerts.Details reopened = ask("c-1", alerts -> alerts.get(1));
        assertThat(reopened.edges())
                .filteredOn(edge -> edge.firstSeen() == earlier)
                .hasSize(4);
        assertThat(reopened.verdicts()).map(Alerts.Verdict::edges).containsExactly(judged.edges());
    }

    /** Returns calls that close one triangle of the watched number for each two contacts. */
    private Edges watchWithOldContacts(List<Long> contacts) {
        long watched = 1_000_009_000;
        start(3);
        saveAt(world.nowMillis() - 30 * DAY_MILLIS, star(watched, contacts));
        ask("a-1", alerts -> alerts.add(ListName.WATCH, watched, "", "nils"));
        return couples(contacts);
    }

    private static String closedWithin(int triangles, String span) {
        return "A number on the watch-list closed " + triangles + " triangles within " + span + ".";
    }

    /** The first number calls the second, the third calls the fourth, and so on. */
    private static Edges couples(List<Long> numbers) {
        return Edges.wrap(numbers.stream().mapToLong(number -> number).toArray());
    }

    private void saveAt(long calledAt, Edges calls) {
        world.await(send(new Ingest.Batch(null, 0, calls).withCalledAt(calledAt)));
    }

    /** Returns a time before all these calls. */
    private long saveHoursApart(Edges calls) {
        long first = save(Edges.wrap(1, 2)) - 43_200_000;
        for (int i = 0; i < calls.size(); i++) {
            saveAt(first + (i + 1) * 1_100_000L, Edges.wrap(calls.first(i), calls.second(i)));
        }
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(list("b-2")).isEmpty();
        return first;
    }

    @Test
    void aRingThatFormsWhileASiteIsAwayIsRaisedWhenItReturns() {
        start(3);
        world.cutSite(0);
        world.runFor(10_000);
        save(clique(ring(0, 7)));
        world.runFor(60_000);
        world.heal();
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(list("a-1")).map(Alerts.Alert::members).containsExactly(ring(0, 7));
    }

    @Test
    void ringsAreRaisedAndDeliveredWhileTheScanningNodeHasLostTheOtherSites() {
        start(24);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://hooks.example/secret", null)));
        Machine lonely = world.machine("a-1");
        world.machines().stream().filter(other -> other.site() != 0).forEach(other -> {
            lonely.lose(other);
            other.lose(lonely);
        });
        world.runFor(15_000);
        raise(0);
        world.runFor(30_000);
        assertThat(delivered).containsExactly("1");

        world.machines().forEach(Machine::reconnect);
        world.runFor(SCANNED_MILLIS);
        world.machine("b-1").kill();
        raise(1);
        world.runFor(45_000);
        assertThat(delivered).containsExactly("1", "2");
    }

    @Test
    void theWebhookGoesOnWhileTheSiteThatHadTakenOverTheScansIsDown() {
        start(24);
        Machine lonely = world.machine("a-1");
        world.machines().stream().filter(other -> other.site() != 0).forEach(other -> {
            lonely.lose(other);
            other.lose(lonely);
        });
        world.runFor(45_000);
        world.machines().forEach(Machine::reconnect);
        world.runFor(SCANNED_MILLIS);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://hooks.example/secret", null)));
        isReceiverUp = false;
        raise(0);
        world.machines(1).forEach(Machine::kill);
        world.runFor(15_000);
        isReceiverUp = true;
        world.runFor(90_000);
        assertThat(delivered).containsExactly("1");
    }

    @Test
    void anEditSurvivesTheLossOfItsSiteAtTheMomentOfTheReply() {
        start(4);
        raise(0);
        ask("a-2", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, "nils", "Seen before.", ""), "nils"));
        world.machines().forEach(Machine::losePower);
        world.machines(1).forEach(this::launch);
        world.machines(2).forEach(this::launch);
        world.runFor(10_000);

        Alerts.Details details = ask("c-2", alerts -> alerts.get(1));
        assertThat(details.alert().state()).isEqualTo(State.FRAUD);
        assertThat(details.notes()).map(Alerts.Note::text).containsExactly("Seen before.");
        assertThat(details.history()).map(Alerts.Note::text).containsExactly("Assigned to nils", "Marked as fraud");
    }

    /** Only the nodes that leave have the page. Nobody scrubs, as if the page's turn had not come yet. */
    @Test
    void removedNodesHandTheirPagesOverBeforeTheyGo() {
        isWatching = false;
        topology = Topologies.of(3, 3);
        start(26);
        world.machine("c-1").kill();
        ask("a-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_567L, "Confirmed.", "nils"));
        world.runFor(10_000);
        boot(world.machine("c-1"));

        List<String> leavers = List.of("a-1", "b-1");
        Topology smaller = topology.withoutNodes(leavers);
        world.machine("c-2").run(() -> engines.get("c-2").operations().replan(smaller));
        awaitRemoval(leavers);

        assertThat(Stream.of("a-2", "a-3", "b-2", "b-3", "c-1", "c-2", "c-3")
                        .filter(node -> !pages(node).isEmpty())
                        .map(topology::siteOf)
                        .distinct())
                .as("the sites that have the page")
                .hasSizeGreaterThanOrEqualTo(2);
        assertThat(ask("c-2", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .hasSize(1);
    }

    @Test
    void aNodeThatIsLeavingDoesNotCountAsACopy() {
        isWatching = false;
        start(27);
        world.machine("b-2").fillDisk(0);
        world.machine("c-1").fillDisk(0);
        Topology smaller = topology.withoutNode("b-1");
        world.machine("a-1").run(() -> engines.get("a-1").operations().replan(smaller));

        assertThatThrownBy(() -> ask("b-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_567L, "", "nils")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_SECOND_SITE);
    }

    @Test
    void aPageThatNoNodeHasDoesNotHoldUpARemoval() {
        isWatching = false;
        start(28);
        ask("a-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_567L, "", "nils"));
        world.runFor(2_000);
        world.machines().forEach(this::deleteAlerts);

        Topology smaller = topology.withoutNode("b-2");
        world.machine("a-1").run(() -> engines.get("a-1").operations().replan(smaller));
        awaitRemoval(List.of("b-2"));
    }

    @Test
    void theWatermarkOfAlertsIsNeverBehindAnEarlierAnswer() {
        start(23);
        raise(0);
        for (int round = 0; round < 40; round++) {
            world.runFor(37);
            long counted = world.machine("a-1")
                    .call(() -> engines.get("a-1").answers().count(Moment.LATEST))
                    .watermark();
            long shown = round % 2 == 0
                    ? ask("c-2", alerts -> alerts.list(ALL, 1, null)).watermark()
                    : ask("c-2", alerts -> alerts.get(1)).watermark();
            assertThat(shown).isGreaterThanOrEqualTo(counted);
        }
    }

    @Test
    void anEditIsRefusedUnlessASecondSiteHasIt() {
        start(5);
        raise(0);
        world.machine("b-1").fillDisk(0);
        world.machine("c-1").fillDisk(0);
        assertThatThrownBy(() -> ask("a-1", alerts -> alerts.edit(1, note("Lost."), "nils")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_SECOND_SITE);
        assertThat(ask("a-1", alerts -> alerts.get(1)).notes()).isEmpty();
    }

    @Test
    void editsAtAllNodesAtOnceAreAllKeptAndOnlyOneTakesTheAlert() {
        start(6);
        raise(0);
        List<CompletableFuture<Boolean>> edits = new ArrayList<>();
        engines.forEach((node, engine) -> edits.add(world.machine(node).start(() -> {
            engine.alerts().edit(1, note("From " + node).withId("1"), node);
            try {
                engine.alerts().edit(1, new Alerts.Edit(null, node, null, ""), node);
                return true;
            } catch (TercetException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT);
                return false;
            }
        })));
        assertThat(edits.stream().map(world::await)).containsOnlyOnce(true);
        ask("a-1", alerts -> alerts.edit(1, note("From a-1").withId("1"), "a-1"));
        assertThat(ask("b-1", alerts -> alerts.get(1)).notes()).hasSize(engines.size());
    }

    @Test
    void aRetryIsKnownByItsIdAndNotByItsWords() {
        start(17);
        raise(0);
        Alerts.Edit verdict = new Alerts.Edit(State.FRAUD, null, "No answer.", null).withId("1");
        for (Alerts.Edit edit : List.of(
                verdict,
                note("No answer."),
                note("No answer."),
                note("No answer.").withId("2"),
                note("The id is used again.").withId("2"),
                new Alerts.Edit(State.OPEN, null, null, null))) {
            ask("a-1", alerts -> alerts.edit(1, edit, "nils"));
        }

        Alerts.Details afterARetry = ask("b-2", alerts -> alerts.edit(1, verdict, "nils"));
        assertThat(afterARetry.notes()).hasSize(5);
        assertThat(afterARetry.alert().state()).isEqualTo(State.OPEN);
    }

    /** One site at a time loses power, its files of alerts or its links, at a random moment of an edit anywhere. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyAcknowledgedNoteIsKeptOnceThroughRandomFaults(long seed) {
        start(seed);
        raise(0);
        Random random = new Random(seed);
        List<String> acknowledged = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            for (String node : engines.keySet()) {
                String text = node + " in round " + round;
                Alerts alerts = engines.get(node).alerts();
                world.machine(node).start(() -> {
                    alerts.edit(1, note(text), node);
                    return acknowledged.add(text);
                });
            }
            world.runFor(random.nextInt(2_000));
            int site = random.nextInt(3);
            int fault = random.nextInt(3);
            if (fault == 0) {
                world.cutSite(site);
            } else {
                world.machines(site).forEach(fault == 1 ? Machine::losePower : this::loseAlerts);
            }
            world.runFor(random.nextInt(8_000));
            world.heal();
            world.machines().stream().filter(machine -> !machine.isUp()).forEach(this::launch);
            world.runFor(SCANNED_MILLIS);
        }
        assertThat(acknowledged).hasSizeGreaterThan(12);
        assertThat(ask("b-2", alerts -> alerts.get(1)).notes())
                .map(Alerts.Note::text)
                .containsAll(acknowledged)
                .doesNotHaveDuplicates();
    }

    @Test
    void disksThatAreReplacedOneSiteAtATimeLoseNoPage() {
        start(32);
        ask("a-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_567L, "Confirmed.", "nils"));
        world.runFor(2_000);
        for (String node : List.of("a-1", "b-1", "c-1")) {
            loseAlerts(world.machine(node));
            boot(world.machine(node));
            awaitRedundancy();
            assertThat(pages(node)).as("the pages of " + node).hasSize(1);
        }
        assertThat(ask("c-2", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .hasSize(1);
    }

    @Test
    void aPageThatNoNodeHasIsNamedInStatusUntilItIsPutBack() {
        start(33);
        ask("a-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_567L, "Confirmed.", "nils"));
        world.runFor(500);
        Machine machine = world.machine("a-1");
        Platform platform = machine.platform();
        Disk disk = platform.disk();
        String path = "alerts/"
                + machine.call(() -> platform.scheduler().offload(() -> disk.list("alerts")))
                        .getFirst();
        byte[] bytes = machine.call(() -> platform.scheduler().offload(() -> disk.readAll(path)));
        world.machines().forEach(this::deleteAlerts);
        world.runFor(tuning.disk().minScrubRestMillis);
        assertThat(status().repairs()).anyMatch(repair -> repair.contains("page 0 of the alerts"));
        assertThat(status().repairs()).anyMatch(repair -> repair.contains(path) && repair.contains("--without-alerts"));

        machine.run(() -> platform.scheduler().offload(() -> disk.replace(path, bytes)));
        awaitRedundancy();
    }

    @Test
    void aDamagedCopyIsReplaced() {
        start(7);
        raise(0);
        world.runFor(SCANNED_MILLIS);
        List<String> intact = pages("b-1");
        Platform platform = world.machine("b-1").platform();
        world.machine("b-1")
                .run(() -> platform.scheduler().offload(() -> {
                    try (Disk.File file = platform.disk()
                            .open("alerts/" + platform.disk().list("alerts").getFirst())) {
                        file.truncate(file.size() - 1);
                    }
                }));
        assertThat(pages("b-1")).isNotEqualTo(intact);
        world.runFor(SCANNED_MILLIS);
        assertThat(pages("b-1")).isEqualTo(intact);
    }

    @Test
    void aForgottenNumberLeavesEveryDiskAndIsNotBroughtBackByAScan() {
        start(8);
        long number = ring(0, 8).getFirst();
        raise(0);
        raise(1);
        ask("a-2", alerts -> alerts.add(ListName.WATCH, number, "", "nils"));
        ask("c-2", alerts -> alerts.edit(2, note("Paid by +1 000 000 000."), "nils"));
        assertThat(nodesThatHold(number)).contains("a-1", "b-1", "c-1", "c-2");
        world.machine("c-2").kill();

        // This ring has not been scanned yet when the erasure comes.
        List<Long> later = new ArrayList<>(ring(2, 7));
        later.add(number);
        long stamp = save(clique(later));
        world.machine("b-2").run(() -> engines.get("b-2").alerts().forget(List.of(number), stamp + 60_000));
        boot(world.machine("c-2"));
        world.runFor(90_000);

        assertThat(nodesThatHold(number)).isEmpty();
        assertThat(ask("a-1", alerts -> alerts.feed(0, 10)).alerts())
                .map(Alerts.Alert::members)
                .containsExactly(ring(0, 8).subList(1, 8), ring(1, 8), ring(2, 7));
        assertThat(ask("a-1", alerts -> alerts.get(1)).edges()).hasSize(21);
        assertThat(ask("a-1", alerts -> alerts.get(2)).notes())
                .map(Alerts.Note::text)
                .containsExactly("Paid by [erased].");
    }

    /** The requests wait in the paused node, and their sender has long since gone elsewhere. */
    @ParameterizedTest
    @ValueSource(longs = {3_000, 30_000})
    void aNodeThatWasPausedDoesNotBringBackAnErasedNumber(long pauseMillis) {
        start(31);
        raise(0);
        long number = 4_791_234_567L;
        Machine paused = world.machine("c-2");
        Alerts stale = engines.get("c-2").alerts();
        paused.pause();
        var _ = paused.start(() -> stale.add(ListName.WATCH, number, "", "nils"));
        var _ = paused.start(() -> stale.edit(1, note("Rang " + number), "nils"));
        world.runFor(2_000);
        world.machine("b-2").run(() -> engines.get("b-2").privacy().erase(List.of(number)));
        world.runFor(pauseMillis);
        paused.resume();
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(ask("a-1", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .isEmpty();
        assertThat(ask("a-1", alerts -> alerts.get(1)).notes()).isEmpty();
        assertThat(ask("c-2", alerts -> alerts.add(ListName.WATCH, number, "On purpose.", "nils"))
                        .numbers())
                .hasSize(1);
    }

    @Test
    void listingANumberAgainKeepsWhatColleaguesWrote() {
        isWatching = false;
        start(36);
        allow("Switchbord", "kari");
        Alerts.Listed first = allow("Switchboard", "kari");
        assertThat(first.note()).isEqualTo("Switchboard");
        assertThat(allow("", "nils")).isEqualTo(first);
        assertThat(allow("Switchboard", "nils")).isEqualTo(first);

        Alerts.Listed both =
                new Alerts.Listed(first.subscriber(), "kari", first.stamp(), "Switchboard\nnils: Test line");
        assertThat(allow("Test line", "nils")).isEqualTo(both);
        assertThat(allow("Test line", "nils")).isEqualTo(both);
        assertThatThrownBy(() -> allow("x".repeat(200), "anna"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        assertThat(allow("Ours", "kari").note()).isEqualTo(both.note() + "\nkari: Ours");
    }

    private Alerts.Listed allow(String note, String author) {
        return ask("a-1", alerts -> alerts.add(ListName.ALLOW, 4_791_234_567L, note, author))
                .numbers()
                .getFirst();
    }

    @Test
    void changesThatHaveWaitedInAPausedNodeDoNotUndoLaterOnes() {
        start(36);
        raise(0);
        long wanted = 4_791_234_567L;
        long unwanted = 4_791_234_568L;
        Machine paused = world.machine("c-2");
        Alerts stale = engines.get("c-2").alerts();
        paused.pause();
        var _ = paused.start(() -> stale.remove(ListName.WATCH, wanted));
        var _ = paused.start(() -> stale.add(ListName.WATCH, unwanted, "", "nils"));
        var _ = paused.start(() -> stale.edit(1, new Alerts.Edit(State.BENIGN, null, null, null), "nils"));
        var _ = paused.start(() -> stale.edit(1, new Alerts.Edit(null, "nils", null, null), "nils"));
        world.runFor(4_000);
        ask("a-1", alerts -> alerts.add(ListName.WATCH, wanted, "", "anna"));
        ask("a-1", alerts -> alerts.remove(ListName.WATCH, unwanted));
        ask("a-1", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, "anna", null, null), "anna"));
        paused.resume();
        world.runFor(10_000);

        assertThat(ask("a-1", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .map(Alerts.Listed::subscriber)
                .containsExactly(wanted);
        assertThat(ask("a-1", alerts -> alerts.get(1)).alert())
                .extracting(Alerts.Alert::state, Alerts.Alert::owner)
                .containsExactly(State.FRAUD, "anna");
        assertThat(ask("c-2", alerts -> alerts.remove(ListName.WATCH, wanted)).numbers())
                .isEmpty();
    }

    @Test
    void anErasureThatHasWaitedInAPausedNodeDoesNotTakeWhatCameAfterItsResend() {
        start(35);
        long number = 4_791_234_567L;
        Machine paused = world.machine("c-2");
        Privacy stale = engines.get("c-2").privacy();
        paused.pause();
        CompletableFuture<Privacy.Receipt> abandoned = paused.start(() -> stale.erase(List.of(number)));
        world.runFor(4_000);
        world.machine("b-2").run(() -> engines.get("b-2").privacy().erase(List.of(number)));
        ask("a-1", alerts -> alerts.add(ListName.WATCH, number, "A new subscriber.", "nils"));
        paused.resume();

        assertThatThrownBy(() -> world.await(abandoned)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
        assertThat(ask("a-1", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .hasSize(1);
        world.runFor(6_000);
        paused.run(() -> stale.erase(List.of(number)));
    }

    /** A node that is short of CPU stalls again and again, and each stall looks like a pause. */
    @Test
    void shortPausesThatKeepComingDoNotRefuseNotesForEver() {
        start(31);
        raise(0);
        Machine starved = world.machine("c-2");
        for (int round = 0; round < 5; round++) {
            starved.pause();
            world.runFor(1_000);
            starved.resume();
            if (round == 0) {
                world.machine("b-2").run(() -> engines.get("b-2").privacy().erase(List.of(4_791_234_567L)));
            }
            world.runFor(7_000);
        }

        assertThat(ask("c-2", alerts -> alerts.edit(1, note("Rang them."), "nils"))
                        .notes())
                .hasSize(1);
    }

    @Test
    void aForgottenNumberLeavesAllThatAnalystsHaveTyped() {
        start(15);
        raise(0);
        ask(
                "a-1",
                alerts ->
                        alerts.edit(1, new Alerts.Edit(null, "anna, on 4791234567", "Rang 912 34 567.", null), "anna"));
        ask("a-1", alerts -> alerts.add(ListName.WATCH, 4_791_234_568L, "brother of +47 (0)91234567", "anna"));

        world.machine("b-2").run(() -> engines.get("b-2").alerts().forget(List.of(4_791_234_567L), world.nowMillis()));

        Alerts.Details details = ask("c-1", alerts -> alerts.get(1));
        assertThat(details.alert().owner()).isEqualTo("anna, on [erased]");
        assertThat(details.notes()).map(Alerts.Note::text).containsExactly("Rang [erased].");
        assertThat(details.history()).map(Alerts.Note::text).containsExactly("Assigned to anna, on [erased]");
        assertThat(ask("c-1", alerts -> alerts.numbers(ListName.WATCH)).numbers())
                .map(Alerts.Listed::note)
                .containsExactly("brother of [erased]");
    }

    @Test
    void aForgottenNumberLeavesAPageWithTooManyDigitsToBeHeldInMemory() {
        start(19);
        raise(0);
        for (String text : List.of("1 ".repeat(1_000), "2 ".repeat(1_000), "3 ".repeat(1_000), "Rang 912 34 567.")) {
            ask("a-1", alerts -> alerts.edit(1, note(text), "eve"));
        }

        world.machine("b-2").run(() -> engines.get("b-2").alerts().forget(List.of(4_791_234_567L), world.nowMillis()));

        assertThat(ask("c-1", alerts -> alerts.get(1)).notes().getLast().text()).isEqualTo("Rang [erased].");
    }

    @Test
    void noEditsMakeAnAlertLarge() {
        start(16);
        raise(0);
        for (int edit = 0; edit < 30; edit++) {
            String text = edit + "\u4e00".repeat(190);
            ask("a-1", alerts -> alerts.edit(1, new Alerts.Edit(null, text, text, null), "eve"));
        }

        assertThatThrownBy(() -> ask("a-1", alerts -> alerts.edit(1, note("\u4e00".repeat(2_000)), "eve")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        assertThat(pages("a-1")).allMatch(page -> page.length() < 25_000);
    }

    @Test
    void aRingOfTheLastMomentBeforeAFrozenTRaisesItsAlert() {
        start(9);
        world.runFor(SCANNED_MILLIS);
        long stamp = save(clique(ring(0, 8)));
        while (status().watermark() < stamp) {
            world.runFor(50);
        }
        world.machines(0).forEach(Machine::losePower);
        world.runFor(40_000);
        assertThat(list("b-1")).map(Alerts.Alert::members).containsExactly(ring(0, 8));
    }

    @Test
    void aFullAlertDoesNotSwallowAWatchedNumber() {
        start(9);
        long watched = ring(5, 1).getFirst();
        ask("c-1", alerts -> alerts.add(ListName.WATCH, watched, "", "nils"));
        save(clique(ring(0, 100)));
        world.runFor(2 * SCANNED_MILLIS);
        save(star(watched, ring(0, 6)));
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(list("a-1")).map(Alerts.Alert::watched).containsExactlyInAnyOrder(List.of(), List.of(watched));
    }

    @Test
    void aWatchedTriangleIsFoundThoughThousandsHaveClosedMore() {
        start(9);
        ask("c-1", alerts -> alerts.add(ListName.WATCH, ring(0, 3).getFirst(), "", "nils"));
        Edges busy = new Edges(0);
        for (int group = 1; group <= tuning.alerts().surgers / 4; group++) {
            busy.addAll(clique(ring(group, 4)));
        }
        // Both batches fall between the same two scans.
        world.runFor(2 * tuning.alerts().stepMillis + 500 - world.nowMillis() % tuning.alerts().stepMillis);
        save(clique(ring(0, 3)));
        world.await(send(new Ingest.Batch(null, 0, busy).asBackfill()));
        world.runFor(2 * SCANNED_MILLIS);
        assertThat(list("a-1")).map(Alerts.Alert::members).containsExactly(ring(0, 3));
    }

    @Test
    void backfillsAndAllowedNumbersRaiseNothingAndAWatchedTriangleDoes() {
        start(9);
        world.await(send(new Ingest.Batch(null, 0, clique(ring(0, 12))).asBackfill()));
        long allowed = ring(1, 8).getLast();
        ask("c-1", alerts -> alerts.add(ListName.ALLOW, allowed, "The switchboard", "nils"));
        ask("c-1", alerts -> alerts.add(ListName.WATCH, ring(2, 3).getFirst(), "", "nils"));
        for (List<Long> ring : List.of(ring(1, 8), ring(2, 3), ring(3, 3))) {
            world.runFor(3_000);
            save(clique(ring));
        }
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1"))
                .map(Alerts.Alert::members)
                .containsExactly(ring(1, 8).subList(0, 7), ring(2, 3));
        assertThat(list("a-1").getLast().watched()).containsExactly(ring(2, 3).getFirst());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Ingest.ANY_TIME})
    void aBackfillRaisesNothingAndHidesNoRingOfItsStampThoughEveryNodeRestarts(long calledAt) {
        start(13);
        world.runFor(SCANNED_MILLIS);
        // Batches that are sent at the very end of an epoch need not share a stamp.
        long epochMillis = topology.settings().epochMs();
        world.runFor(Math.floorMod(epochMillis / 2 - world.nowMillis(), epochMillis));
        var old = send(new Ingest.Batch(null, 0, clique(ring(0, 12)))
                .withCalledAt(calledAt)
                .asBackfill());
        var live = send(new Ingest.Batch(null, 0, clique(ring(1, 12))));
        assertThat(world.await(old).stamp()).isEqualTo(world.await(live).stamp());
        world.runFor(1_500);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(this::launch);
        world.runFor(3 * SCANNED_MILLIS);
        save(clique(ring(0, 13)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).map(Alerts.Alert::members).containsExactly(ring(1, 12));
    }

    @Test
    void ringsInASmallRegionAreJudgedAgainstTheWholeNetwork() {
        start(40);
        world.await(send(new Ingest.Batch(
                        null,
                        0,
                        Edges.wrap(
                                LongStream.range(2_000_100_000L, 2_000_200_000L).toArray()))
                .asBackfill()));
        Edges rings = new Edges(0);
        for (long first = 1_000_000_000; first < 1_000_001_200; first += 10) {
            rings.addAll(clique(LongStream.range(first, first + 5).boxed().toList()));
        }
        world.await(send(new Ingest.Batch(null, 0, rings).withCalledAt(world.nowMillis() - 600_000)));
        world.runFor(2 * SCANNED_MILLIS);

        assertThat(ask("a-1", alerts -> alerts.feed(0, 1_000)).alerts()).hasSize(120);
    }

    /** Each link comes in a window of its own, and the graph keeps its stamp for only 6 s. */
    @Test
    void aRingThatTookADayIsRaisedButNotATeamWhoseMembersShareAnOldColleague() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 6, null));
        start(38);
        world.await(send(new Ingest.Batch(null, 0, star(1_000_009_000, ring(1, 8)))
                .withCalledAt(0)
                .asBackfill()));
        long calledAt = world.nowMillis() - 28 * 3_000_000L;
        for (int one = 0; one < 8; one++) {
            for (int other = 0; other < one; other++, calledAt += 3_000_000) {
                Edges both = Edges.wrap(
                        ring(0, 8).get(one),
                        ring(0, 8).get(other),
                        ring(1, 8).get(one),
                        ring(1, 8).get(other));
                world.await(send(new Ingest.Batch(null, 0, both).withCalledAt(calledAt)));
                world.runFor(3_000);
            }
        }
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).singleElement().satisfies(alert -> {
            assertThat(alert.members()).isEqualTo(ring(0, 8));
            assertThat(alert.reason())
                    .contains("28 of their 28 possible links, whose first calls were made within 23 h");
        });
    }

    /** The backfill's members close more triangles, and take all the places for suspects. */
    @Test
    void aRingThatTheSurgesDoNotShowIsFoundByTheCluesOfThePasses() {
        start(39);
        save(clique(ring(0, 4)));
        world.runFor(SCANNED_MILLIS);
        Edges busy = new Edges(0);
        IntStream.rangeClosed(1, tuning.alerts().suspects / 10)
                .forEach(circle -> busy.addAll(clique(ring(circle, 12))));
        var _ = send(new Ingest.Batch(null, 0, busy).withCalledAt(0).asBackfill());
        save(clique(ring(0, 7)));
        world.runFor(SCANNED_MILLIS);

        assertThat(list("a-1")).map(Alerts.Alert::members).containsExactly(ring(0, 7));
    }

    @Test
    void aNodeThatWasPausedDoesNotSetAnOldWebhook() {
        start(34);
        Machine paused = world.machine("c-2");
        Alerts stale = engines.get("c-2").alerts();
        paused.pause();
        var _ = paused.start(() -> stale.setWebhook(new Alerts.Webhook("https://old.example/secret", null)));
        world.runFor(4_000);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://new.example/secret", null)));
        paused.resume();
        world.runFor(5_000);
        assertThat(ask("a-1", Alerts::webhook)).isEqualTo(new Alerts.WebhookStatus("new.example", 0));
    }

    @Test
    void theWebhookGetsEveryAlertInOrderOnceItsReceiverIsBack() {
        start(10);
        raise(0);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://hooks.example/secret", null)));
        isReceiverUp = false;
        raise(1);
        raise(2);
        assertThat(ask("c-1", Alerts::webhook)).isEqualTo(new Alerts.WebhookStatus("hooks.example", 2));
        isReceiverUp = true;
        world.runFor(70_000);
        assertThat(delivered).containsExactly("2", "3");
    }

    @Test
    void growthVerdictsAndReopeningReachTheWebhookAsSuchThoughItWasDown() {
        start(10);
        ask("b-1", alerts -> alerts.setWebhook(new Alerts.Webhook("https://hooks.example/secret", null)));
        isReceiverUp = false;
        for (int size = 8; size <= 10; size++) {
            save(clique(ring(0, size)));
            world.runFor(SCANNED_MILLIS);
        }
        ask("c-1", alerts -> alerts.edit(1, new Alerts.Edit(State.BENIGN, "nils", "A choir.", null), "nils"));
        raise(1);
        ask("c-1", alerts -> alerts.edit(2, new Alerts.Edit(State.OPEN, "nils", "Mine.", null), "nils"));
        save(clique(ring(0, 12)));
        world.runFor(SCANNED_MILLIS);
        ask("c-1", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, null, null, null), "nils"));
        world.machine("a-1").kill();
        isReceiverUp = true;
        world.runFor(70_000);

        assertThat(delivered).containsExactly("1", "1 grew", "1 benign", "2", "1 reopened", "1 fraud");
    }

    /** With tiny sizes, memory holds eight alerts, and each is kept for three minutes. */
    @Test
    void alertsBeyondMemoryAreListedAndAllExpireInTheEnd() {
        tuning = CRAMPED;
        start(11);
        raise(0);
        ask("a-1", alerts -> alerts.edit(1, note("Keep this."), "nils"));
        for (int ring = 1; ring < 10; ring++) {
            save(clique(ring(ring, 8 + ring)));
            world.runFor(5_000);
        }
        world.runFor(SCANNED_MILLIS);

        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Alerts.Page page = ask("b-1", alerts -> alerts.list(ALL, 3, from));
            page.alerts().forEach(alert -> ids.add(alert.id()));
            cursor = page.next();
        } while (cursor != null);
        assertThat(ids).containsExactly("10", "9", "8", "7", "6", "5", "4", "3", "2", "1");

        world.runFor(tuning.alerts().keepMillis + SCANNED_MILLIS);
        assertThat(list("b-1")).isEmpty();
        assertThat(engines.keySet()).allSatisfy(node -> assertThat(pages(node)).isEmpty());
    }

    @Test
    void aFullStoreKeepsEveryAlertForItsTime() {
        tuning = CRAMPED;
        start(11);
        int rings = tuning.alerts().alertsInMemory + 1;
        for (int ring = 0; ring < rings; ring++) {
            save(clique(ring(ring, 8 + ring)));
            world.runFor(5_000);
        }
        world.runFor(SCANNED_MILLIS);

        assertThat(ask("b-1", alerts -> alerts.feed(0, 100)).alerts())
                .as("the alerts of all rings")
                .hasSize(rings);
    }

    /** Memory holds four pages of two alerts, so the oldest pages are on shelves, and their outlines in files. */
    @Test
    void alertsBeyondMemoryCanBeEditedAndErasedFromAndOutlastALostDisk() {
        tuning = CRAMPED;
        start(11);
        for (int ring = 0; ring < 12; ring++) {
            if (ring == 8) {
                world.runFor(SCANNED_MILLIS);
                for (long id : List.of(2L, 3L, 6L, 7L)) {
                    ask("a-1", alerts -> alerts.edit(id, note("Looked at."), "nils"));
                }
            }
            save(clique(ring(ring, 8 + ring)));
            world.runFor(5_000);
        }
        world.runFor(SCANNED_MILLIS);

        assertThat(ask("b-1", alerts -> alerts.feed(0, 100)).alerts())
                .map(Alerts.Alert::id)
                .containsExactly("1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12");
        for (long id : List.of(2L, 3L, 6L, 7L)) {
            assertThat(ask("c-2", alerts -> alerts.edit(id, note("Again."), "nils"))
                            .notes())
                    .hasSize(2);
        }
        long member = ask("b-1", alerts -> alerts.get(1)).alert().members().getFirst();
        world.machine("b-1").run(() -> engines.get("b-1").alerts().forget(List.of(member), world.nowMillis()));
        world.runFor(SCANNED_MILLIS);
        assertThat(pages("a-1"))
                .as("six pages, the lists, three shelves and two outlines")
                .hasSize(12);

        world.machine("a-1").wipe();
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(this::launch);
        world.runFor(20_000);
        assertThat(ask("a-1", alerts -> alerts.feed(0, 100)).alerts())
                .hasSize(12)
                .noneMatch(alert -> alert.members().contains(member));
        assertThat(ask("a-1", alerts -> alerts.events(1, 3)).events())
                .map(event -> event.alert().id())
                .containsExactly("2", "3", "4");
    }

    /** With tiny sizes an alert is kept for three minutes, and it has had one of them when the clocks leap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAlertAgesOnlyByTimeThatANodeHasSeenPass(boolean allNodesRestart) {
        tuning = CRAMPED;
        start(18);
        raise(0);
        ask("a-1", alerts -> alerts.edit(1, new Alerts.Edit(State.FRAUD, null, "Reported.", null), "nils"));
        world.runFor(45_000);
        long leapMillis = allNodesRestart ? 365 * 86_400_000L : 240_000;
        if (allNodesRestart) {
            world.machines().forEach(Machine::losePower);
        }
        world.machines().forEach(machine -> machine.setClockOffset(leapMillis));
        if (allNodesRestart) {
            world.machines().forEach(this::launch);
        }
        world.runFor(60_000);

        Alerts.Details details = ask("b-1", alerts -> alerts.get(1));
        assertThat(details.watermark()).isGreaterThan(world.nowMillis() + leapMillis - SCANNED_MILLIS);
        assertThat(details.notes()).hasSize(1);
        world.runFor(120_000);
        assertThat(list("b-1")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 12})
    void aRingIsRaisedHoweverShortTheHistory(int historyS) {
        topology = Topologies.of(3, 2, new Settings(500, null, null, historyS, null));
        start(36);
        raise(0);
        assertThat(list("a-1")).as("the alerts with a short history").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 30})
    void scansGoOnAfterAnOutageThatOutlastsTheHistory(int historyS) {
        topology = Topologies.of(3, 2, new Settings(500, null, null, historyS, null));
        start(37);
        raise(0);
        world.machines().forEach(Machine::kill);
        world.runFor(60_000);
        world.machines().forEach(this::launch);
        world.runFor(20_000);
        raise(1);
        assertThat(list("a-1")).hasSize(2);
    }

    @Test
    void surgesDoNotNameAnErasedNumber() {
        start(25);
        long number = ring(0, 8).getFirst();
        save(clique(ring(0, 8)));
        Engine engine = engines.get("b-2");
        long stamp = world.machine("b-2")
                .call(() -> engine.privacy().erase(List.of(number)))
                .stamp();

        assertThat(world.machine("b-2")
                        .call(() -> engine.answers().surges(60, 20, Moment.atLeast(stamp)))
                        .subscribers())
                .map(Answers.Surge::subscriber)
                .as("those who surged")
                .doesNotContain(number);
    }

    @Test
    void aRingDoesNotCountWhatAMemberClosedBeforeItsErasure() {
        start(25);
        List<Long> members = ring(0, 8);
        save(clique(members));
        Engine engine = engines.get("b-2");
        world.machine("b-2").call(() -> engine.privacy().erase(List.of(members.getFirst())));
        world.runFor(1_000);
        long stamp = save(clique(members));

        assertThat(world.machine("b-2")
                        .call(() -> engine.answers().rings(60, 20, Moment.atLeast(stamp)))
                        .rings())
                .containsExactly(new Answers.Ring(members, 8 * 7 * 6 / 6));
    }

    @Test
    void everyPageOfContactsIsAtOneWatermark() {
        start(12);
        long hub = 1_000_000_999;
        List<Long> contacts = LongStream.range(0, 2_500)
                .map(i -> (1 + i % 3) * 1_000_000_000 + 10_000 + 2 * i)
                .sorted()
                .boxed()
                .toList();
        long stamp = save(star(hub, contacts));
        List<Long> listed = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Answers.ContactPage page = world.machine("c-1")
                    .call(() -> engines.get("c-1").answers().contacts(hub, 500, from, Moment.atLeast(stamp)));
            page.contacts().forEach(contact -> listed.add(contact.subscriber()));
            cursor = page.next();
            save(star(hub, contacts.stream().map(number -> number + 1).toList()));
            world.runFor(2_000);
        } while (cursor != null);
        assertThat(listed).isEqualTo(contacts);
    }

    private void start(long seed) {
        world = new World(seed, topology);
        world.machines().forEach(this::launch);
        world.runFor(8_000);
    }

    private void loseAlerts(Machine machine) {
        deleteAlerts(machine);
        machine.kill();
    }

    private void deleteAlerts(Machine machine) {
        Platform platform = machine.platform();
        machine.run(() -> platform.scheduler().offload(() -> platform.disk().delete("alerts")));
    }

    private void awaitRedundancy() {
        for (int round = 0; round < 600 && !status().redundant(); round++) {
            world.runFor(100);
        }
        assertThat(status().repairs()).isEmpty();
    }

    private Status status() {
        return world.machine("c-2").call(() -> engines.get("c-2").operations().status());
    }

    private void awaitRemoval(List<String> nodes) {
        for (String node : nodes) {
            CompletableFuture<String> gone = engines.get(node).retired();
            for (int second = 0; second < 180 && !gone.isDone(); second++) {
                world.runFor(1_000);
            }
            assertThat(gone).as("the removal of " + node).isDone();
        }
        nodes.forEach(node -> deleteAlerts(world.machine(node)));
    }

    private void boot(Machine machine) {
        launch(machine);
        world.runFor(2_000);
    }

    private void launch(Machine machine) {
        Platform platform = machine.boot(tuning);
        Engine engine = new Engine(platform, topology, machine.name());
        engines.put(machine.name(), engine);
        platform.scope().spawn("start", () -> {
            engine.start();
            if (isWatching) {
                engine.watchForRings(this::receive);
            }
        });
    }

    private CompletableFuture<Void> receive(String url, byte[] json) {
        if (!isReceiverUp) {
            return CompletableFuture.failedFuture(new TercetException(ErrorCode.NO_REPLY, "down"));
        }
        record Message(String text, String id, Alerts.Happening event) {}
        Message message = Json.read(json, Message.class);
        assertThat(message.text).startsWith("Tercet alert " + message.id);
        delivered.add(message.id + (message.event == Alerts.Happening.RAISED ? "" : " " + message.event.id()));
        return CompletableFuture.completedFuture(null);
    }

    /** The graph keeps stamps for 30 s. Four numbers are too few for an alert. */
    private void formAFirstStage() {
        topology = Topologies.of(3, 2, new Settings(500, null, null, 30, null));
        start(30);
        world.await(send(new Ingest.Batch(null, 0, star(1_000_009_000, ring(100, 900))).asBackfill()));
        world.runFor(5_000);
        Edges stage = clique(ring(0, 4));
        stage.addAll(star(1_000_009_001, ring(200, 100)));
        save(stage);
        world.runFor(SCANNED_MILLIS);
        assertThat(list("b-2")).isEmpty();
    }

    private void raise(int ring) {
        save(clique(ring(ring, 8)));
        world.runFor(SCANNED_MILLIS);
    }

    private CompletableFuture<Ingest.Receipt> send(Ingest.Batch batch) {
        return world.machine("b-2").start(() -> engines.get("b-2").ingest().save(batch));
    }

    private long save(Edges edges) {
        return world.machine("b-2")
                .call(() -> engines.get("b-2").ingest().save(new Ingest.Batch(null, 0, edges)))
                .stamp();
    }

    private <T> T ask(String node, Function<Alerts, T> request) {
        return world.machine(node).call(() -> request.apply(engines.get(node).alerts()));
    }

    private List<Alerts.Alert> list(String node) {
        return ask(node, alerts -> alerts.list(ALL, 100, null)).alerts();
    }

    /** Looks for the number as CBOR writes it, and as the note spelt it. */
    private List<String> nodesThatHold(long number) {
        String binary = new String(ByteBuffer.allocate(4).putInt((int) number).array(), StandardCharsets.ISO_8859_1);
        return engines.keySet().stream()
                .filter(node -> pages(node).stream().anyMatch(page -> page.contains(binary) || page.contains("+1 000")))
                .toList();
    }

    private List<String> pages(String node) {
        Platform platform = world.machine(node).platform();
        Disk disk = platform.disk();
        return world.machine(node)
                .call(() -> platform.scheduler()
                        .offload(() -> disk.list("alerts").stream()
                                .map(file -> new String(disk.readAll("alerts/" + file), StandardCharsets.ISO_8859_1))
                                .toList()));
    }

    private static Alerts.Edit note(String text) {
        return new Alerts.Edit(null, null, text, null);
    }

    /** Its members live at all three sites, and a larger ring with the same index has those of a smaller one. */
    private static List<Long> ring(int index, int size) {
        return LongStream.range(0, size)
                .map(member -> (1 + member % 3) * 1_000_000_000 + 100L * index + member)
                .sorted()
                .boxed()
                .toList();
    }

    private static Edges clique(List<Long> members) {
        Edges edges = new Edges(0);
        members.forEach(one -> members.forEach(other -> edges.add(one, other)));
        return edges;
    }

    private static Edges star(long hub, List<Long> contacts) {
        Edges edges = new Edges(0);
        contacts.forEach(contact -> edges.add(hub, contact));
        return edges;
    }
}
