package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Format 11 takes an epoch in fewer rounds than format 10, with the same result. Each epoch has a step of the sweep. */
class FewRoundsTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final int NUMBERS = 60;
    private static final long FIRST = 101;

    /** Hubs come and go, pair up, and turn while their edges get new ages. Some steps overfill a pass. */
    @Property(tries = 12, seed = "1")
    void bothFormatsGiveTheSameCountsAndAges(@ForAll long seed) {
        Random random = new Random(seed);
        Grouping grouping =
                new Grouping(new Sharding(seed, 8), 1 << random.nextInt(3), 6, 16, 256 << random.nextInt(5));
        Calendar calendar = new Calendar(RetentionPolicy.first(3, 0), SETTINGS, grouping);
        try (Site before = new Site(calendar, 10);
                Site after = new Site(calendar, 11)) {
            for (long epoch = 1; epoch <= 40; epoch++) {
                Edges records = new Edges(0);
                for (int left = random.nextInt(epoch % 20 < 12 ? 200 : 2); left > 0; left--) {
                    long busy = FIRST + (epoch / 8 + 13L * random.nextInt(4)) % NUMBERS;
                    long one = random.nextBoolean() ? busy : FIRST + random.nextInt(NUMBERS);
                    long other = FIRST + (one - FIRST + 1 + random.nextInt(NUMBERS - 1)) % NUMBERS;
                    records.add(Math.min(one, other), Math.max(one, other));
                }
                before.close(epoch, records);
                after.close(epoch, records);

                assertThat(after.counts).isEqualTo(before.counts);
                assertThat(after.states()).isEqualTo(before.states());
            }
        }
    }

    @Test
    void aHubsEdgesArriveInTwoRoundsAndDepartInTwo() {
        assertThat(mostRounds(10)).isEqualTo(8);
        assertThat(mostRounds(11)).isEqualTo(4);
    }

    /** While the hub gains a few contacts in every epoch, and loses those of some epochs before. */
    private static int mostRounds(int format) {
        Grouping grouping = new Grouping(new Sharding(7, 4), 2, 6, 16, Grouping.USUAL_ROUND_BYTES);
        try (Site site = new Site(new Calendar(RetentionPolicy.first(10, 0), SETTINGS, grouping), format)) {
            return IntStream.rangeClosed(1, 40)
                    .map(epoch -> site.close(
                            epoch,
                            Edges.wrap(LongStream.range(0, 10)
                                    .flatMap(contact -> LongStream.of(1, 10L * epoch + contact))
                                    .toArray())))
                    .max()
                    .orElseThrow();
        }
    }

    private static final class Site implements AutoCloseable {
        private final Counts counts = new Counts();
        private final Calendar calendar;
        private final Grouping grouping;
        private final Together team;
        private final int format;

        Site(Calendar calendar, int format) {
            this.calendar = calendar;
            this.grouping = calendar.grouping();
            this.format = format;
            team = new Together(
                    new Replica(grouping.sharding(), EVERYTHING, 0, Samples.LARGE_CACHE), grouping, EVERYTHING);
        }

        /** Returns its rounds. */
        int close(long epoch, Edges records) {
            List<Edges> dealt = grouping.deal(records);
            List<List<Credits>> credits = team.each(member -> {
                Forgetting forgetting = new Forgetting(member, calendar, member.agenda, epoch, List.of(), format);
                Credits departures = forgetting.depart();
                Pass.Outcome arrivals = forgetting.arrive(Arrivals.of(0, 1, _ -> dealt.get(member.index)));
                forgetting.finish(arrivals.changes());
                member.agenda = forgetting.agenda();
                return List.of(departures, arrivals.credits());
            });
            credits.forEach(halves -> counts.add(halves.getFirst(), -1).add(halves.getLast(), 1));
            return team.members.getFirst().rounds;
        }

        /** Of every possible entry, wherever it lies. */
        long[] states() {
            Entries all = new Entries();
            IntStream.range(0, NUMBERS * NUMBERS)
                    .forEach(pair -> all.add(grouping.sharding().key(FIRST + pair / NUMBERS), FIRST + pair % NUMBERS));
            all.sort();
            long[] sums = new long[all.size()];
            for (int group = 0; group < grouping.groups(); group++) {
                long[] states = new Rows().states(team.replica.group(grouping, group), all, true);
                IntStream.range(0, sums.length).forEach(i -> sums[i] += states[i]);
            }
            return sums;
        }

        @Override
        public void close() {
            team.replica.close();
        }
    }
}
