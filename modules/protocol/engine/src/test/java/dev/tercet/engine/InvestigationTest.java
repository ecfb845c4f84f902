package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Days, groups, neighbours and cases, on graphs that can be worked out by hand. The simulation recounts random ones. */
class InvestigationTest {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long A = 1_000_000_001;
    private static final long B = 2_000_000_002L;
    private static final long C = 3_000_000_003L;
    private static final long D = 1_000_000_004;
    private static final long HUB = 2_000_000_100L;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(2, 1))).startAll();
    private final long now = cluster.world.nowMillis();
    private final LocalDate today = LocalDate.ofEpochDay(now / DAY_MILLIS);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aTriangleCountsFromTheDayOfItsLastEdgeAndAnUnknownDateOnEveryDay() {
        call(0, A, B);
        call(now - 40 * DAY_MILLIS, A, C);
        call(now - 2 * DAY_MILLIS, B, C, B, D);
        long before = call(now, A, D);
        call(now - 3 * DAY_MILLIS, A, D);

        assertThat(ask(answers -> answers.days(A, 4, Moment.asOf(before))).days())
                .containsExactly(day(3, 0, 2), day(2, 1, 2), day(1, 1, 2), day(0, 2, 3));
        assertThat(ask(answers -> answers.days(A, 4, Moment.LATEST)).days())
                .as("after an earlier call")
                .containsExactly(day(3, 0, 3), day(2, 2, 3), day(1, 2, 3), day(0, 2, 3));

        Answers.Group group = ask(answers -> answers.group(List.of(C, B, A, B), today.minusDays(3), Moment.LATEST));
        assertThat(group.edges())
                .containsExactly(
                        new Answers.GroupEdge(List.of(A, B), null),
                        new Answers.GroupEdge(List.of(A, C), today.minusDays(40).toEpochDay() * DAY_MILLIS));
        assertThat(group.triangles()).isZero();
        assertThat(ask(answers -> answers.group(List.of(A, B, C, D), null, Moment.LATEST))
                        .triangles())
                .isEqualTo(2);
        for (LocalDate outside : List.of(today.plusDays(1), today.minusDays(90))) {
            assertFails(() -> ask(answers -> answers.group(List.of(A), outside, Moment.LATEST)), ErrorCode.BAD_REQUEST);
        }
    }

    @Test
    void aHubTiesNobodyAndALargeOneIsRefusedWhole() {
        call(now, A, B, A, C, B, C, B, D, C, D, A, HUB, D, HUB);
        star(HUB, 31_000);

        assertThat(ask(answers -> answers.near(List.of(A), 20, 1_000, Moment.LATEST))
                        .subscribers())
                .containsExactly(
                        new Answers.Neighbour(D, 0, 2), new Answers.Neighbour(B, 1, 1), new Answers.Neighbour(C, 1, 1));
        assertThat(ask(answers -> answers.near(List.of(A), 2, 40_000, Moment.LATEST))
                        .subscribers())
                .containsExactly(new Answers.Neighbour(D, 0, 3), new Answers.Neighbour(B, 1, 1));
        assertThat(ask(answers -> answers.group(List.of(A, D, HUB), null, Moment.LATEST))
                        .edges())
                .hasSize(2);
        assertFails(() -> ask(answers -> answers.near(List.of(HUB), 20, 1_000, Moment.LATEST)), ErrorCode.TOO_COSTLY);
        assertFails(() -> ask(answers -> answers.days(HUB, 30, Moment.LATEST)), ErrorCode.TOO_COSTLY);
    }

    @Test
    void aContactThatIsNotInTheNewestGraphStillTiesOthersInThePast() {
        Moment before = Moment.asOf(call(now, A, B, A, C, B, D, C, D));
        Function<Answers, Answers.Near> near = answers -> answers.near(List.of(A), 20, 100, before);
        Answers.Near expected = ask(near);

        cluster.call("a-1", engine -> engine.privacy().erase(List.of(C)));
        cluster.world.runFor(10_000);

        assertThat(ask(near)).isEqualTo(expected);
        assertThat(expected.subscribers()).contains(new Answers.Neighbour(D, 0, 2));
    }

    @Test
    void aCaseIsOpenedOnceAtAnyNodeEvenAfterItsMembersAreErased() {
        call(now - 2 * DAY_MILLIS, A, B, B, C, A, C, C, D);
        Alerts.Case given = new Alerts.Case(List.of(C, A, B, A), "They share a handset.", "key");

        Alerts.Details opened = cluster.call("a-1", engine -> engine.alerts().open(given, "nils"));
        assertThat(opened.alert().members()).containsExactly(A, B, C);
        assertThat(opened.alert().state()).isEqualTo(Alerts.State.OPEN);
        assertThat(opened.alert().owner()).isEqualTo("nils");
        assertThat(opened.edges())
                .map(Alerts.Edge::firstSeen)
                .hasSize(3)
                .containsOnly(today.minusDays(2).toEpochDay() * DAY_MILLIS);
        assertThat(opened.notes()).map(Alerts.Note::text).containsExactly("They share a handset.");

        cluster.call("b-1", engine -> engine.privacy().erase(List.of(A, B, C)));
        Alerts.Details again = cluster.call("c-2", engine -> engine.alerts().open(given, "nils"));
        assertThat(again.alert().id()).isEqualTo(opened.alert().id());
        assertThat(again.alert().members()).isEmpty();
        assertThat(again.edges()).isEmpty();

        Alerts.Details others = cluster.call("c-2", engine -> engine.alerts().open(given, "kari"));
        assertThat(others.alert().id()).isNotEqualTo(opened.alert().id());
        assertThat(others.edges()).as("erased edges").isEmpty();
    }

    @Test
    void aCaseOutlastsTheSiteThatOpenedIt() {
        String id = cluster.call("a-1", engine -> engine.alerts().open(new Alerts.Case(List.of(A), null, null), "nils"))
                .alert()
                .id();
        cluster.world.machines(0).forEach(machine -> machine.kill());
        cluster.world.runFor(15_000);

        assertThat(cluster.call("b-2", engine -> engine.alerts().list(new Alerts.Filter(0, Set.of(), "nils"), 9, null))
                        .alerts())
                .map(Alerts.Alert::id)
                .containsExactly(id);
    }

    @Test
    void manyNumbersAreListedTogetherOrNotAtAll() {
        Function<Long, List<Alerts.Addition>> upTo = last -> LongStream.rangeClosed(1, last)
                .mapToObj(number -> new Alerts.Addition(number, "known", 3))
                .toList();
        Function<Long, Alerts.Numbers> add = last ->
                cluster.call("a-1", engine -> engine.alerts().addAll(Alerts.ListName.WATCH, upTo.apply(last), "nils"));

        assertThat(add.apply(9_000L).numbers()).hasSize(9_000).allMatch(entry -> entry.threshold() == 3);
        assertFails(() -> add.apply(Alerts.MAX_LISTED + 1L), ErrorCode.CONFLICT);
        assertThat(cluster.call("c-1", engine -> engine.alerts().numbers(Alerts.ListName.WATCH))
                        .numbers())
                .hasSize(9_000);
    }

    private Answers.Day day(int ago, long triangles, long contacts) {
        return new Answers.Day(today.minusDays(ago).toString(), triangles, contacts);
    }

    private void star(long hub, int contacts) {
        call(
                now,
                LongStream.range(0, contacts)
                        .flatMap(i -> LongStream.of(hub, 1_100_000_000 + i))
                        .toArray());
    }

    private long call(long calledAt, long... ends) {
        Ingest.Batch batch = new Ingest.Batch(null, 0, Edges.wrap(ends)).withCalledAt(calledAt);
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(batch)).stamp();
        ask(answers -> answers.count(Moment.atLeast(stamp)));
        return stamp;
    }

    private <T> T ask(Function<Answers, T> question) {
        return cluster.call("b-2", engine -> question.apply(engine.answers()));
    }

    private static void assertFails(ThrowableAssert.ThrowingCallable call, ErrorCode code) {
        assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", code);
    }
}
