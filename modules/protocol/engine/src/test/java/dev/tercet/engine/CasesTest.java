package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.Happening;
import dev.tercet.api.Alerts.State;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A ring among the members of a case is raised and announced like any other. */
@Tag("slow")
class CasesTest {
    private static final long SCANNED_MILLIS = 20_000;
    private static final long DAY_MILLIS = 86_400_000;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).startAll();

    @BeforeEach
    void watchForRings() {
        cluster.world
                .machines()
                .forEach(machine -> cluster.call(machine.name(), engine -> {
                    machine.platform()
                            .scope()
                            .spawn("rings", () -> engine.watchForRings((_, _) -> new CompletableFuture<>()));
                    return true;
                }));
        cluster.world.runFor(SCANNED_MILLIS);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "BENIGN", "FRAUD"})
    void aRingInACaseIsNewAndTheCaseStaysAsItWas(State state) {
        long id = open(numbers(0, 20));
        Alerts.Alert before = ask(alerts -> alerts.edit(id, new Alerts.Edit(state, null, null, null), "nils"))
                .alert();

        save(numbers(0, 10));
        cluster.world.runFor(SCANNED_MILLIS);

        assertRaised(numbers(0, 10));
        assertThat(ask(alerts -> alerts.get(id)).alert()).isEqualTo(before);
    }

    @Test
    void aRingThatReachesBeyondAFullCaseHasAllItsMembersInAnAlert() {
        open(numbers(0, 100));

        save(numbers(94, 104));
        cluster.world.runFor(SCANNED_MILLIS);

        assertRaised(numbers(94, 104));
    }

    @Test
    void aRingThatACaseHasAllLinksOfKeepsItsBurstWhenOneGetsAnEarlierDate() {
        save(numbers(0, 10));
        open(numbers(0, 10));
        cluster.world.runFor(SCANNED_MILLIS);
        Ingest.Batch earlier = new Ingest.Batch(null, 0, clique(numbers(0, 2)))
                .withCalledAt(cluster.world.nowMillis() - 40 * DAY_MILLIS)
                .asBackfill();
        cluster.call("a-1", engine -> engine.ingest().save(earlier));
        cluster.world.runFor(SCANNED_MILLIS);

        Alerts.Alert ring = listed().getFirst();
        assertThat(ring.reason()).contains("Earlier calls");
        assertThat(ring.closed()).isEqualTo(120);
    }

    @Test
    void aClosedCaseIsStillReopenedByANumberThatJoinsIt() {
        Ingest.Batch old = new Ingest.Batch(null, 0, clique(numbers(0, 6))).withCalledAt(0);
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(old)).stamp();
        cluster.call("b-1", engine -> engine.answers().count(Moment.atLeast(stamp)));
        long id = open(numbers(0, 6));
        ask(alerts -> alerts.edit(id, new Alerts.Edit(State.FRAUD, null, null, null), "nils"));

        save(numbers(0, 7));
        cluster.world.runFor(2 * SCANNED_MILLIS);

        assertThat(listed()).singleElement().satisfies(alert -> {
            assertThat(alert.state()).isEqualTo(State.NEW);
            assertThat(alert.members()).isEqualTo(numbers(0, 7));
        });
    }

    @Test
    void oneKeyOpensOneCaseInWhateverOrderItsMembersCome() {
        List<Long> members = numbers(0, 3);
        for (List<Long> sent : List.of(
                members.reversed(), members, List.of(members.get(1), members.get(0), members.get(2), members.get(1)))) {
            ask(alerts -> alerts.open(new Alerts.Case(sent, "Bought together", "ticket-17"), "nils"));
        }

        assertThat(listed()).hasSize(1);
    }

    private void assertRaised(List<Long> members) {
        Alerts.Event last = ask(alerts -> alerts.events(0, 100)).events().getLast();
        assertThat(last.event()).isEqualTo(Happening.RAISED);
        assertThat(last.alert().members()).isEqualTo(members);
        assertThat(last.alert().state()).isEqualTo(State.NEW);
        assertThat(listed()).hasSize(2).startsWith(last.alert());
    }

    private List<Alerts.Alert> listed() {
        return ask(alerts -> alerts.list(new Alerts.Filter(0, Set.of(), null), 9, null))
                .alerts();
    }

    private long open(List<Long> members) {
        return Long.parseLong(ask(alerts -> alerts.open(new Alerts.Case(members, null, null), "nils"))
                .alert()
                .id());
    }

    private void save(List<Long> ring) {
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, clique(ring))))
                .stamp();
        cluster.call("b-1", engine -> engine.answers().count(Moment.atLeast(stamp)));
    }

    private <T> T ask(Function<Alerts, T> request) {
        return cluster.call("b-1", engine -> request.apply(engine.alerts()));
    }

    private static List<Long> numbers(int from, int to) {
        return LongStream.range(from, to).map(i -> 1_000_000_100 + i).boxed().toList();
    }

    private static Edges clique(List<Long> members) {
        Edges edges = new Edges(0);
        members.forEach(one -> members.forEach(other -> edges.add(one, other)));
        return edges;
    }
}
