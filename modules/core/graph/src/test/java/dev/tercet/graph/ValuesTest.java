package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the dates in a duty's shards with a plain map, while hubs turn, edges leave, and files are rewritten. */
class ValuesTest {
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final Duty DUTY = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final int NUMBERS = 60;
    private static final int EPOCHS = 45;

    private record Edge(long smaller, long larger) {}

    private record Call(Edge edge, int date) {}

    /** One group's calls, by date. */
    private record Calls(List<Call> calls, int passes, int earliestDate, int latestDate) implements Arrivals {
        @Override
        public Edges records(int pass) {
            Edges records = new Edges(0);
            forEach(pass, (smaller, larger, _) -> records.add(smaller, larger));
            return records;
        }

        @Override
        public void forEach(int pass, Visitor visitor) {
            calls.subList(calls.size() * pass / passes, calls.size() * (pass + 1) / passes)
                    .forEach(call -> visitor.record(call.edge.smaller, call.edge.larger, call.date));
        }
    }

    @Property(tries = 40, seed = "1")
    void everyEdgeHasTheDateOfItsFirstCallWheneverItsFileWasRewritten(@ForAll long seed) {
        compareWithAMap(seed, ValuesTest::calls);
    }

    @Property(tries = 40, seed = "1")
    void soItHasIfEveryCallHasADateAndSomeAreLiveInThePresentMinute(@ForAll long seed) {
        compareWithAMap(
                seed,
                (random, now) -> calls(random, Dates.live(now)).stream()
                        .filter(call -> call.date != Dates.NONE)
                        .toList());
    }

    private static void compareWithAMap(long seed, BiFunction<Random, Integer, List<Call>> callsUpTo) {
        Random random = new Random(seed);
        Grouping grouping = new Grouping(new Sharding(seed, 4), 1 << random.nextInt(3), 6, 16, 2_000);
        boolean expires = random.nextBoolean();
        Calendar calendar = new Calendar(RetentionPolicy.first(expires ? 5 : 0, 0), SETTINGS, grouping);
        Together eager = team(grouping);
        Together lazy = team(grouping);
        Map<Edge, Integer> truth = new HashMap<>();
        long epoch = 1_800_000_000L;
        for (int turn = 0; turn < EPOCHS; turn++) {
            long previous = epoch;
            epoch += expires ? 1 : 1 + random.nextInt(1 << random.nextInt(23));
            List<Call> calls = callsUpTo.apply(random, Dates.of(SETTINGS.stampOf(epoch)));
            List<Erasure> erasures = turn % 5 == 4 ? List.of(new Erasure(number(random), 1)) : List.of();
            int passes = 1 + random.nextInt(3);
            int logged = lazy.replica.log.size();
            Map<Edge, Integer> before = Map.copyOf(truth);
            close(eager, calendar, epoch, calls, erasures, passes);
            close(lazy, calendar, epoch, calls, erasures, passes);

            lazy.replica.log.stream()
                    .skip(logged)
                    .map(Changes::decode)
                    .filter(changes -> changes.half().departures() && !changes.isMove())
                    .forEach(changes -> changes.forEach((key, other) ->
                            truth.remove(new Edge(grouping.sharding().number(key), other))));
            Dates shown = Dates.shownAt(SETTINGS.stampOf(epoch));
            calls.stream()
                    .filter(call -> erasures.stream()
                            .noneMatch(erasure ->
                                    erasure.number() == call.edge.smaller || erasure.number() == call.edge.larger))
                    .forEach(call -> truth.merge(call.edge, call.date, (old, date) -> lowered(old, date, shown)));
            Dates kept = Dates.keptAt(SETTINGS.stampOf(epoch));
            if (random.nextBoolean()) {
                eager.replica.rewriteAll(epoch, kept);
            }
            List<byte[]> undone = lazy.replica.rewind(previous);
            assertThat(dates(lazy, grouping, kept)).isEqualTo(faded(before, kept));
            undone.forEach(bytes -> lazy.members.getFirst().apply(List.of(Changes.decode(bytes))));

            assertThat(dates(eager, grouping, kept)).isEqualTo(faded(truth, kept));
            assertThat(dates(lazy, grouping, kept)).isEqualTo(faded(truth, kept));
            assertThat(eager.replica.log.stream().skip(logged)).containsExactlyInAnyOrderElementsOf(undone);
        }

        eager.replica.rewriteAll(epoch + 1, Dates.keptAt(SETTINGS.stampOf(epoch + 1)));
        lazy.replica.rewriteAll(epoch + 1, Dates.keptAt(SETTINGS.stampOf(epoch + 1)));
        assertThat(pages(eager.replica)).containsExactlyElementsOf(pages(lazy.replica));
        assertThat(lazy.replica.log)
                .as("hubs have turned")
                .anyMatch(bytes -> Changes.decode(bytes).flipped(grouping.sharding(), Hubs.LIST).length > 0);
        eager.replica.close();
        lazy.replica.close();
    }

    @Property(tries = 10, seed = "1")
    void anEdgeThatAnErasureSparesHasTheDateOfItsFirstCallSince(@ForAll long seed) {
        Random random = new Random(seed);
        Grouping grouping = new Grouping(new Sharding(seed, 4), 1 << random.nextInt(3), 6, 16, 2_000);
        Calendar calendar = new Calendar(RetentionPolicy.first(random.nextInt(2) * 1_000, 0), SETTINGS, grouping);
        Together team = team(grouping);
        long epoch = 1_800_000_000L;
        int now = Dates.of(SETTINGS.stampOf(epoch));
        long hub = 101 + NUMBERS / 2;
        List<Edge> edges = IntStream.range(101, 101 + NUMBERS)
                .filter(contact -> contact != hub)
                .mapToObj(contact -> new Edge(Math.min(hub, contact), Math.max(hub, contact)))
                .toList();
        for (int turn = 0; turn < 3; turn++) {
            close(team, calendar, ++epoch, callsOf(edges, now - 100), List.of(), 1);
        }
        close(team, calendar, ++epoch, List.of(new Call(new Edge(1, 2), now)), List.of(new Erasure(hub, 6)), 1);
        close(team, calendar, ++epoch, callsOf(edges, now - 40, now - 20, now), List.of(), 1 + random.nextInt(3));
        for (int step = 2; step < 6; step++) {
            close(team, calendar, ++epoch, callsOf(edges, now - 10), List.of(), 1);
        }

        assertThat(dates(team, grouping, Dates.UNFADED).values())
                .hasSameSizeAs(edges)
                .containsOnly(now - 40);
        team.replica.close();
    }

    @Example
    void repeatedCallsSinceAFileWasWrittenReadNoMorePagesThanUndatedOnesAndTakeOneMoreRound() {
        Grouping grouping = new Grouping(new Sharding(1, 4), 2, 6, 16, 2_000);
        Calendar calendar = new Calendar(RetentionPolicy.first(0, 0), SETTINGS, grouping);
        Together team = new Together(new Replica(grouping.sharding(), DUTY, 0, Samples.SMALL_CACHE), grouping, DUTY);
        long epoch = 1_800_000_000L;
        int now = Dates.of(SETTINGS.stampOf(epoch));
        List<Edge> edges = IntStream.range(102, 101 + NUMBERS)
                .mapToObj(contact -> new Edge(101, contact))
                .toList();
        for (int turn = 0; turn < 3; turn++) {
            close(team, calendar, ++epoch, callsOf(edges, now), List.of(), 1);
        }
        team.replica.rewriteAll(epoch);
        epoch += 600;
        close(team, calendar, ++epoch, callsOf(edges, Dates.NONE), List.of(), 1);

        long pages = team.replica.disk.pagesRead;
        close(team, calendar, ++epoch, callsOf(edges, Dates.NONE), List.of(), 1);
        long undatedPages = team.replica.disk.pagesRead - pages;
        int undatedRounds = team.members.getFirst().rounds;
        close(team, calendar, ++epoch, callsOf(edges, now + 2, now + 10), List.of(), 1);

        assertThat(undatedPages).isPositive();
        assertThat(team.replica.disk.pagesRead - pages - undatedPages).isLessThanOrEqualTo(undatedPages);
        assertThat(team.members.getFirst().rounds).isEqualTo(undatedRounds + 1);
        team.replica.close();
    }

    /** An edge that has had a live call stays live. */
    private static int lowered(int old, int date, Dates shown) {
        if (date == Dates.NONE || Dates.stampOf(shown.fade(date)) >= Dates.stampOf(shown.fade(old))) {
            return old;
        }
        return Dates.isLive(shown.fade(old)) ? Dates.live(date) : date;
    }

    private static List<Call> callsOf(List<Edge> edges, int... dates) {
        return IntStream.of(dates)
                .boxed()
                .flatMap(date -> edges.stream().map(edge -> new Call(edge, date)))
                .toList();
    }

    private static Together team(Grouping grouping) {
        return new Together(new Replica(grouping.sharding(), DUTY, 0, Samples.LARGE_CACHE), grouping, DUTY);
    }

    /** By date. Some epochs have one date, and others have any, up to half a year back. */
    private static List<Call> calls(Random random, int now) {
        boolean isMixed = random.nextBoolean();
        List<Call> calls = new ArrayList<>();
        while (calls.size() < 40) {
            long a = number(random);
            long b = 101 + random.nextInt(NUMBERS);
            int date = !isMixed
                    ? now
                    : random.nextInt(8) == 0 ? Dates.NONE : now - random.nextInt(1 << random.nextInt(19));
            if (a != b) {
                calls.add(new Call(new Edge(Math.min(a, b), Math.max(a, b)), date));
            }
        }
        calls.sort(Comparator.comparingInt(Call::date));
        return calls;
    }

    /** Three numbers, at both ends and in the middle, are busy enough to become hubs. */
    private static long number(Random random) {
        return 101 + (random.nextBoolean() ? random.nextInt(3) * (NUMBERS / 2 - 1) : random.nextInt(NUMBERS));
    }

    private static void close(
            Together team, Calendar calendar, long epoch, List<Call> calls, List<Erasure> erasures, int passes) {
        team.each(member -> {
            Forgetting forgetting = new Forgetting(member, calendar, member.agenda, epoch, erasures, Build.FORMAT);
            forgetting.depart();
            List<Call> own = calls.stream()
                    .filter(call -> calendar.grouping().groupOf(call.edge.smaller) == member.index)
                    .toList();
            forgetting.finish(forgetting
                    .arrive(new Calls(own, passes, calls.getFirst().date, calls.getLast().date))
                    .changes());
            member.agenda = forgetting.agenda();
            return true;
        });
    }

    private static Map<Edge, Integer> dates(Together team, Grouping grouping, Dates kept) {
        Map<Edge, Integer> dates = new HashMap<>();
        Entries all = new Entries();
        IntStream.range(0, NUMBERS * NUMBERS)
                .filter(pair -> pair / NUMBERS < pair % NUMBERS)
                .forEach(pair -> all.add(grouping.sharding().key(101 + pair / NUMBERS), 101 + pair % NUMBERS));
        all.sort();
        for (int group = 0; group < grouping.groups(); group++) {
            long[] states = new Rows().states(team.replica.group(grouping, group), all, true);
            for (int i = 0; i < states.length; i++) {
                if (Value.isPresent(states[i])) {
                    dates.put(
                            new Edge(grouping.sharding().number(all.key(i)), all.neighbour(i)), Value.date(states[i]));
                }
            }
        }
        return faded(dates, kept);
    }

    private static Map<Edge, Integer> faded(Map<Edge, Integer> dates, Dates kept) {
        Map<Edge, Integer> faded = new HashMap<>(dates);
        faded.replaceAll((_, date) -> kept.fade(date));
        return faded;
    }

    private static List<byte[]> pages(Replica replica) {
        return replica.shards.stream()
                .flatMap(shard -> replica.disk.pagesOf(shard.file()).stream())
                .toList();
    }
}
