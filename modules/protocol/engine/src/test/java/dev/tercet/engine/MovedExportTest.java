package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Tuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Listings whose later pages are asked for after the graph has changed. Short rows become hubs here. */
class MovedExportTest {
    private static final Tuning TUNING = OldData.withCramped("store", "query");
    private static final int PAGE = 10;
    private static final List<Long> CALLERS =
            LongStream.range(1_000_001, 1_000_009).boxed().toList();

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(4, 1)))
            .with(TUNING)
            .startAll();
    private final long minute = cluster.world.nowMillis() / 60_000 * 60_000;
    private final Map<List<Long>, Long> firstCalls = new HashMap<>();
    private final Map<List<Long>, Long> exported = new HashMap<>();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void rowsOfAgesAppliedInTheirOrderGiveTheGraphAfterHubsHaveTurnedAndDatesHaveFallen() {
        long first = call(0, 5, minute);
        String cursor = null;
        while (exported.size() < firstCalls.size()) {
            cursor = apply(cursor, first);
        }
        assertThat(cursor).isNotNull();
        call(5, 150, minute);
        long last = 0;
        for (int turn = 1; turn <= 4; turn++) {
            last = call(0, 10 * turn, minute - 60_000 * turn);
        }

        cursor = apply(cursor, last);
        while (cursor != null) {
            cursor = apply(cursor, last + 1);
        }
        assertThat(exported).isEqualTo(firstCalls);
    }

    @Test
    void aContactHasItsEarliestCallOfThoseUpToTheWatermark() {
        long first = call(0, 150, minute - 60_000);
        long second = call(0, 150, minute - 180_000);
        call(0, 150, 0);
        long last = call(0, 150, minute - 120_000);

        Map.of(first, minute - 60_000, second, minute - 180_000, last, minute - 180_000)
                .forEach((at, date) -> assertThat(
                                ask(answers -> answers.contacts(CALLERS.getFirst(), 1_000, null, Moment.asOf(at)))
                                        .contacts())
                        .hasSize(150)
                        .allMatch(contact -> date.equals(contact.firstSeen())));
    }

    @Test
    void datesKeepTheirMinutesWhileTStandsStillForDays() {
        long stamp = call(0, 5, minute - 60_000);
        cluster.awaitWhole();
        cluster.world.machines(2).forEach(Machine::kill);
        cluster.world.runFor(20_000);
        List<Machine> others =
                cluster.world.machines().stream().filter(Machine::isUp).toList();
        others.forEach(Machine::kill);
        others.forEach(machine -> machine.setClockOffset(3 * 86_400_000L));
        others.forEach(cluster::start);
        cluster.world.runFor(60_000);

        assertThat(ask(answers -> answers.contacts(CALLERS.getFirst(), 1_000, null, Moment.asOf(stamp)))
                        .contacts())
                .as("the dates at the frozen T")
                .allMatch(contact -> contact.firstSeen() == minute - 60_000);
    }

    @Test
    void aLaterPageIsRefusedRatherThanGivenAtAnotherMomentThanWasAskedFor() {
        call(0, 5, minute);
        long first = save(Edges.wrap(new long[] {CALLERS.getFirst(), CALLERS.getLast()}), minute);
        long later = call(5, 6, minute);
        long number = CALLERS.getFirst();
        List<BiFunction<String, Moment, String>> listings = List.of(
                (cursor, moment) -> ask(answers -> answers.contacts(number, 1, cursor, moment))
                        .next(),
                (cursor, moment) -> ask(answers -> answers.triangles(number, 1, cursor, moment))
                        .next(),
                (cursor, moment) -> ask(answers -> answers.export(ExportTable.SUBSCRIBERS, 1, cursor, moment))
                        .next());

        for (var listing : listings) {
            String cursor = listing.apply(null, Moment.asOf(first));
            assertThat(listing.apply(cursor, Moment.atLeast(first))).isNotNull();
            for (Moment other : List.of(Moment.atLeast(later), Moment.asOf(later), Moment.asOf(first - 1))) {
                assertThatThrownBy(() -> listing.apply(cursor, other))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
            }
        }
    }

    private String apply(String cursor, long at) {
        Answers.ExportPage page = ask(answers -> answers.export(ExportTable.AGES, PAGE, cursor, Moment.asOf(at)));
        assertThat(page.rows().length).isLessThanOrEqualTo(2 * TUNING.query().changesPerPage);
        for (long[] row : page.rows()) {
            List<Long> edge = List.of(row[0], row[1]);
            if (row[2] == ExportTable.NONE) {
                assertThat(exported.remove(edge)).isEqualTo(row[3]);
            } else if (row[3] == ExportTable.NONE) {
                assertThat(exported).containsKey(edge);
            } else {
                assertThat(exported.put(edge, row[3])).isNull();
            }
        }
        return page.next();
    }

    /** Every caller calls a range of contacts. */
    private long call(int from, int to, long calledAt) {
        Edges calls = new Edges(0);
        for (long caller : CALLERS) {
            for (long contact = 1_100_000 + from; contact < 1_100_000 + to; contact++) {
                calls.add(caller, contact);
                firstCalls.merge(List.of(caller, contact), calledAt, Math::min);
            }
        }
        return save(calls, calledAt);
    }

    private long save(Edges calls, long calledAt) {
        Ingest.Batch batch = new Ingest.Batch(null, 0, calls).withCalledAt(calledAt);
        long stamp = cluster.call("a-1", engine -> engine.ingest().save(batch)).stamp();
        cluster.world.runFor(1_000);
        return stamp;
    }

    private <T> T ask(Function<Answers, T> question) {
        return cluster.call("b-2", engine -> question.apply(engine.answers()));
    }
}
