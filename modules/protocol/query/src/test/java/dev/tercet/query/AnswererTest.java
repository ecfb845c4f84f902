package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reads.GraphCalls;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class AnswererTest {
    private static final Moment LOCAL = new Moment(true, 0, null, 1_000);
    private static final long AT_A = 1_000_000;
    private static final long AT_C = 3_000_002;

    private final Rig rig = new Rig(1);

    @AfterEach
    void end() {
        rig.close();
    }

    @Test
    void everyNodeAnswersExactly() {
        for (Machine machine : rig.world.machines()) {
            rig.checkAnswers(machine.name(), Moment.LATEST);
            rig.checkAnswers(machine.name(), LOCAL);
        }
        assertThat(rig.ask("c-1", answers -> answers.count(Moment.LATEST)).edges())
                .isPositive();
    }

    @Test
    void rowsComeInTheOrderAskedWithZerosForStrangers() {
        var rows = rig.ask("b-1", answers -> answers.subscribers(List.of(AT_C, 42L, AT_A, AT_C), Moment.LATEST))
                .subscribers();
        assertThat(rows).extracting(Answers.Subscriber::subscriber).containsExactly(AT_C, 42L, AT_A, AT_C);
        assertThat(rows.get(1)).isEqualTo(new Answers.Subscriber(42, 0, 0, 0));
        Answers.Subscriber row = rows.getFirst();
        assertThat(row.clustering()).isEqualTo(row.triangles() / (row.contacts() * (row.contacts() - 1) / 2.0));
    }

    @Test
    void aDefaultAnswerIsNeitherOlderNorNewerThanWhatIsCommitted() {
        for (int i = 0; i < 100; i++) {
            long before = rig.watermark();
            long answered = rig.ask(
                            i % 2 == 0 ? "c-2" : "a-3", answers -> answers.subscribers(List.of(AT_A), Moment.LATEST))
                    .watermark();
            assertThat(answered).isBetween(before, rig.watermark());
        }
    }

    @Test
    void aDistantSubscriberCostsNoMoreThanTheBarrierOrTheJourney() {
        long barrier = millisOf(() -> rig.ask("c-1", answers -> answers.count(Moment.LATEST)));
        long journey = millisOf(() -> rig.ask("c-1", answers -> answers.subscribers(List.of(AT_A), LOCAL)));
        long both = millisOf(() -> rig.ask("c-1", answers -> answers.subscribers(List.of(AT_A), Moment.LATEST)));
        assertThat(both).isLessThan(Math.max(barrier, journey) + Math.min(barrier, journey) / 2);
    }

    @Test
    void minWatermarkWaitsOrSaysThatTIsBehind() {
        long soon = rig.world.nowMillis() + 1_234;
        assertThat(rig.ask("b-2", answers -> answers.count(Moment.atLeast(soon)))
                        .watermark())
                .isGreaterThanOrEqualTo(soon);
        for (boolean local : List.of(true, false)) {
            Moment tooSoon = new Moment(local, rig.world.nowMillis() + 60_000, null, 700);
            long waited = millisOf(() -> fails("b-2", answers -> answers.count(tooSoon), ErrorCode.WATERMARK_BEHIND));
            assertThat(waited).isBetween(700L, 900L);
        }
    }

    @Test
    void thePastIsKeptForeverGloballyAndForAWhilePerSubscriber() {
        long early = rig.watermark() - 1_037;
        rig.checkAnswers("b-3", Moment.asOf(early));
        rig.world.runFor(5_000L * Rig.HISTORY_S);

        Answers.Count count = rig.ask("b-3", answers -> answers.count(Moment.asOf(early)));
        assertThat(count.watermark()).isEqualTo(early);
        assertThat(List.of(count.triangles(), count.edges())).isEqualTo(rig.counts(0, early));
        assertThat(rig.<Answers.Count>ask("b-3", answers -> answers.count(Moment.asOf(5))))
                .isEqualTo(new Answers.Count(0, 0, 0));
        fails("b-3", answers -> answers.subscribers(List.of(AT_A), Moment.asOf(early)), ErrorCode.HISTORY_GONE);
        rig.checkAnswers("b-3", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
        rig.checkAnswers("b-3", Moment.asOf(rig.world.nowMillis() + 555));
    }

    @Test
    void historyEndsAtTheWatermark() {
        rig.world.runFor(5_000);
        for (long number : List.of(0L, AT_C)) {
            Answers.History history = rig.ask("a-2", answers -> answers.history(number, 10, 8, Moment.LATEST));
            assertThat(history.points())
                    .hasSize(8)
                    .allSatisfy(point -> assertThat(List.of(point.triangles(), point.edges()))
                            .isEqualTo(rig.counts(number, point.stamp())));
            assertThat(history.points().getFirst().stamp()).isEqualTo(history.watermark() - 10_000);
            assertThat(history.points().getLast().stamp()).isEqualTo(history.watermark());
        }
    }

    @Test
    void aPausedReplicaCostsLittle() {
        rig.world.machine("c-2").pause();
        assertThat(millisOf(() -> rig.checkAnswers("a-1", Moment.LATEST))).isLessThan(1_000);
        assertThat(millisOf(() -> rig.checkAnswers("c-1", Moment.LATEST))).isLessThan(1_200);
    }

    @Test
    void aDeadLinkIsGoneRound() {
        rig.world.cutLink(0, 2);
        rig.world.runFor(8_000);
        rig.checkAnswers("a-2", Moment.LATEST);
    }

    @Test
    void whileASiteIsCutOffTheOthersAnswerEverythingAndItAnswersLocally() {
        rig.world.cutSite(2);
        rig.world.runFor(6_000);
        long frozen = rig.watermark();
        for (String node : List.of("a-1", "b-2")) {
            assertThat(rig.ask(node, answers -> answers.subscribers(List.of(AT_C), Moment.LATEST))
                            .watermark())
                    .isEqualTo(frozen);
            assertThat(millisOf(() -> rig.checkAnswers(node, Moment.LATEST))).isLessThan(500);
            rig.checkExport(node, Moment.LATEST);
        }

        fails("c-2", answers -> answers.count(Moment.LATEST), ErrorCode.NO_QUORUM);
        Answers.Subscribers local = rig.ask("c-2", answers -> answers.subscribers(List.of(AT_C), LOCAL));
        assertThat(local.subscribers().getFirst().triangles())
                .isEqualTo(rig.counts(AT_C, local.watermark()).getFirst());
    }

    @Test
    void aQuestionWhoseSitesAreAllMissingNamesThem() {
        rig.world.cutSite(1);
        rig.world.runFor(6_000);
        List<Function<Answers, ?>> needingC = List.of(
                answers -> answers.subscribers(List.of(AT_A, AT_C), LOCAL), answers -> answers.surges(5, 5, LOCAL));
        for (Function<Answers, ?> question : needingC) {
            assertThat(millisOf(() -> assertThat(fails("b-2", question, ErrorCode.SITE_UNREACHABLE))
                            .contains("site a or site c")
                            .doesNotContain("site b")))
                    .isLessThan(500);
        }
    }

    @Test
    void aSiteThatIsTooBusyIsNotReportedAsLost() {
        rig.serveGraph(1, _ -> new GraphCalls.EdgeList(List.of(), List.of()));
        rig.serveGraph(2, _ -> {
            throw new TercetException(ErrorCode.OVERLOADED, "too many listings are under way");
        });
        rig.world.machine("a-2").kill();
        rig.world.machine("a-3").kill();
        Function<Answers, ?> rings = answers -> answers.rings(5, 5, Moment.LATEST);
        assertThat(fails("a-1", rings, ErrorCode.OVERLOADED)).contains("site c is up");
    }

    @Test
    void aSiteWhoseReplicaIsLoadingIsNotReportedAsLost() {
        rig.serveGraph(1, _ -> new GraphCalls.EdgeList(List.of(), List.of()));
        rig.serveGraph(2, _ -> {
            throw new TercetException(ErrorCode.NOT_READY, "a replica is loading");
        });
        rig.world.machine("a-2").kill();
        rig.world.machine("a-3").kill();
        Function<Answers, ?> rings = answers -> answers.rings(5, 5, Moment.LATEST);
        assertThat(fails("a-1", rings, ErrorCode.NOT_READY)).contains("site c");
    }

    @Test
    void ringsThatHaveGoneStaleDuringTheSearchAreRefused() {
        CompletableFuture<Answers.Rings> search = startSlowSearch();
        long stamp = rig.watermark();
        rig.freezeWatermark(false);

        assertThatThrownBy(() -> rig.world.await(search))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_COSTLY)
                .hasMessageContaining("at=" + stamp);
    }

    @Test
    void aQuickSearchThatTOvertakesIsMadeAgain() {
        rig.slowGraphs(2_500);
        rig.freezeWatermark(true);
        rig.world.runFor(13_000);
        CompletableFuture<Answers.Rings> search = rig.start("a-1", answers -> answers.rings(2, 5, Moment.LATEST));
        rig.world.runFor(1_000);
        rig.freezeWatermark(false);

        long stamp = rig.world.await(search).watermark();
        assertThat(rig.world.nowMillis() - stamp).isLessThan(15_000);
    }

    @Test
    void aSlowSearchIsAnsweredWhileTIsFrozen() {
        assertThat(rig.world.await(startSlowSearch()).watermark()).isEqualTo(rig.watermark());
    }

    /** It takes 8 s, and begins when T has stood still for 7 s. */
    private CompletableFuture<Answers.Rings> startSlowSearch() {
        rig.slowGraphs(8_000);
        rig.freezeWatermark(true);
        rig.world.runFor(7_000);
        CompletableFuture<Answers.Rings> search = rig.start("a-1", answers -> answers.rings(2, 5, Moment.LATEST));
        rig.world.runFor(1_000);
        return search;
    }

    @Test
    void aQuestionThatCostsTooMuchSaysSo() {
        rig.serveGraph(1, _ -> new GraphCalls.EdgeList(List.of(), List.of()));
        rig.serveGraph(2, _ -> {
            throw new TercetException(ErrorCode.TOO_COSTLY, "ask for less");
        });
        rig.world.machine("a-2").kill();
        rig.world.machine("a-3").kill();
        Function<Answers, ?> rings = answers -> answers.rings(5, 5, Moment.LATEST);
        assertThat(fails("a-1", rings, ErrorCode.TOO_COSTLY)).contains("ask for less");
    }

    @Test
    void aLocalQuestionDoesNotWaitForTheDisk() {
        Moment impatient = new Moment(true, 0, null, 0);
        long before = rig.<Answers.Count>ask("c-2", answers -> answers.count(impatient))
                .watermark();
        rig.world.runFor(1_000);
        rig.world.machine("c-2").disk().slowSyncs(600_000);

        assertThat(millisOf(() -> assertThat(rig.<Answers.Count>ask("c-2", answers -> answers.count(impatient))
                                .watermark())
                        .isGreaterThan(before)))
                .isLessThan(100);
    }

    @Test
    void theCountComesFromAnotherSiteIfNeedBe() {
        rig.world.machine("b-2").kill();
        rig.world.machine("b-3").kill();
        Answers.Count count = rig.ask("b-1", answers -> answers.count(Moment.LATEST));
        assertThat(List.of(count.triangles(), count.edges())).isEqualTo(rig.counts(0, count.watermark()));
    }

    @Test
    @Tag("slow")
    void replicasThatHaveMovedAnswerWithTheirHistory() {
        rig.world.runFor(4_000L * Rig.HISTORY_S);
        rig.move("b-2", "b-3", "c-2", "c-3", "b-1", "a-1");
        rig.world.runFor(5_000);
        long before = rig.watermark() - 6_000;
        rig.move("b-1", "a-1");
        rig.checkAnswers("c-3", Moment.atLeast(rig.world.nowMillis()));
        rig.checkAnswers("c-3", Moment.asOf(before));
    }

    /** Meanwhile subscribers leave the tallies, others take their ids, and the nodes lose power. */
    @Test
    @Tag("slow")
    void aFrozenWatermarkIsAnsweredHoweverFarTheTalliesRunAhead() {
        rig.world.runFor(4_000L * Rig.HISTORY_S);
        rig.freezeWatermark(true);
        for (int round = 0; round < 3; round++) {
            rig.world.runFor(5_000L * Rig.HISTORY_S);
            rig.checkAnswers("a-1", Moment.LATEST);
            rig.checkAnswers("c-1", Moment.asOf(rig.watermark() - 1_000L * (Rig.HISTORY_S - 1)));
            rig.checkExport("b-1", Moment.LATEST);
            rig.world.machines().forEach(Machine::losePower);
            rig.world.machines().forEach(machine -> rig.boot(machine.name()));
        }
        rig.freezeWatermark(false);
        rig.world.runFor(6_000);
        rig.checkAnswers("a-1", Moment.atLeast(rig.world.nowMillis()));
        rig.checkExport("b-1", Moment.LATEST);
    }

    @Test
    void questionsOutOfRangeAreRefused() {
        fails("a-1", answers -> answers.surges(901, 5, Moment.LATEST), ErrorCode.BAD_REQUEST);
        fails("a-1", answers -> answers.subscribers(List.of(0L), Moment.LATEST), ErrorCode.BAD_REQUEST);
        fails(
                "a-1",
                answers -> answers.subscribers(Collections.nCopies(1_001, 1L), Moment.LATEST),
                ErrorCode.BAD_REQUEST);
    }

    private String fails(String node, Function<Answers, ?> question, ErrorCode code) {
        TercetException failure = assertThrows(TercetException.class, () -> rig.ask(node, question));
        assertThat(failure.code()).isEqualTo(code);
        return failure.getMessage();
    }

    /** Simulated time. */
    private long millisOf(Runnable action) {
        long start = rig.world.nowMillis();
        action.run();
        return rig.world.nowMillis() - start;
    }
}
