package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Epochs that have many times the edges of one pass. Their hubs come and go between two passes. */
class LargeEpochTest {
    private static final int CONTACTS = 3_000;
    private static final long HUB = 999;
    private static final long RETENTION_S = 10;

    private final Counts counted = new Counts();
    private final NaiveCounter truth = new NaiveCounter();

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aHubArrivesAndExpiresInPassesOfABoundedSize(int groups) {
        Grouping grouping = new Grouping(new Sharding(7, 8), groups, 6, 24, 2_000);
        Calendar calendar =
                new Calendar(RetentionPolicy.first(RETENTION_S, 0), Settings.DEFAULT.withEpochs(1_000, 1), grouping);
        Duty duty = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
        Together team = new Together(new Replica(grouping.sharding(), duty, 0, Samples.LARGE_CACHE), grouping, duty);
        Edges records = wheelWithRepeats();

        close(team, calendar, 1, records);
        truth.apply(records, false);
        assertThat(counted).isEqualTo(truth.count());
        assertThat(team.replica.hubs()).containsExactly(HUB);

        for (long epoch = 2; epoch <= RETENTION_S + 1; epoch++) {
            close(team, calendar, epoch, new Edges(0));
        }
        assertThat(counted).as("no edge has lost its age on the way").isEqualTo(truth.count());

        for (long epoch = RETENTION_S + 2; epoch <= RETENTION_S + 22; epoch++) {
            close(team, calendar, epoch, new Edges(0));
        }
        assertThat(counted).isEqualTo(new Counts());
        assertThat(team.replica.neighbours(HUB)).isEmpty();
        assertThat(team.members).allMatch(member -> member.largestPass <= grouping.passRecords() + groups);
        team.replica.close();
    }

    /** A hub, and a path through its contacts. So most triangles have edges in different passes. */
    private static Edges wheelWithRepeats() {
        Edges records = new Edges(0);
        Random random = new Random(1);
        for (int i = 0; i < CONTACTS; i++) {
            records.add(HUB, 1_000 + i);
            int along = random.nextInt(CONTACTS);
            records.add(1_000 + along, 1_001 + along);
            records.add(HUB, 1_000 + random.nextInt(CONTACTS));
        }
        return records;
    }

    private void close(Together team, Calendar calendar, long epoch, Edges records) {
        List<Edges> dealt = calendar.grouping().deal(records);
        int most = dealt.stream().mapToInt(Edges::size).max().orElseThrow();
        int passes = Math.ceilDiv(most, calendar.grouping().passRecords());
        List<List<Credits>> credits = team.each(member -> {
            Forgetting forgetting = new Forgetting(member, calendar, member.agenda, epoch, List.of(), Build.FORMAT);
            Credits departures = forgetting.depart();
            Pass.Outcome arrivals = forgetting.arrive(
                    Arrivals.of(Dates.NONE, passes, pass -> every(passes, pass, dealt.get(member.index))));
            forgetting.finish(arrivals.changes());
            member.agenda = forgetting.agenda();
            return List.of(departures, arrivals.credits());
        });
        credits.forEach(halves -> counted.add(halves.getFirst(), -1).add(halves.getLast(), 1));
    }

    private static Edges every(int step, int first, Edges records) {
        Edges some = new Edges(0);
        for (int i = first; i < records.size(); i += step) {
            some.add(records.first(i), records.second(i));
        }
        return some;
    }
}
