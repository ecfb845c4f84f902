package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tercet.model.Assignment;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.Plan;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.Transfer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers while records, erasures of many steps and expiry change the same edges. Each epoch is a step of all three. */
class TransferStepTest {
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final Grouping GROUPING = Grouping.ofParts(new Sharding(7, 2), 1);
    private static final Calendar CALENDAR = new Calendar(RetentionPolicy.first(60, 0), SETTINGS, GROUPING);
    private static final Plan ALL_TO_FIRST = Samples.plan(new Random(0), 1);
    private static final long ALL = ALL_TO_FIRST.counted(0);
    private static final long[] NUMBERS = LongStream.rangeClosed(101, 140).toArray();
    private static final int SINCE = 40;
    private static final int STEPS = 16;
    private static final Transfer TRANSFER =
            Transfer.of(0, List.of(0L, ALL)).withStride(Transfer.PLACES / STEPS).startingAt(SINCE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void afterACopyBothDutiesHaveTheSameEdgesUntilTheLastHasExpired(long seed) {
        Random random = new Random(seed);
        try (Replica source = replica();
                Replica gaining = replica()) {
            Alone from = duty(source, 0, ALL, 0);
            Alone to = duty(gaining, 1, 0, 0);
            for (long epoch = 1; epoch < 200; epoch++) {
                to = epoch == SINCE ? goingOn(to, duty(gaining, 1, ALL, 0)) : to;
                Edges records = records(random, epoch < SINCE + 10 ? 20 : 0);
                List<Erasure> erasures = epoch % 4 == 0 && epoch < SINCE + STEPS
                        ? List.of(new Erasure(NUMBERS[random.nextInt(NUMBERS.length)], 50))
                        : List.of();
                boolean hasStep = TRANSFER.nextStep(epoch - 1, 1) == epoch;
                from.close(epoch, records, erasures, hasStep);
                to.close(epoch, epoch < SINCE ? new Edges(0) : records, erasures, hasStep)
                        .forEach((subscriber, _, _) -> fail("%d was credited too soon", subscriber));
                if (hasStep) {
                    TransferStep sending = new TransferStep(TRANSFER, CALENDAR, from.agenda, epoch);
                    byte[] copy = sending.copy(from, List.of(ALL)).getFirst();
                    new TransferStep(TRANSFER, CALENDAR, to.agenda, epoch).adopt(to, copy);
                }
                if (epoch >= SINCE + STEPS - 1) {
                    assertThat(rows(gaining)).as("epoch %d", epoch).isEqualTo(rows(source));
                    assertThat(values(to)).as("epoch %d", epoch).isEqualTo(values(from));
                }
                if (epoch == SINCE + STEPS) {
                    assertThat(rows(gaining)).anyMatch(row -> row.size() > 10);
                    gaining.rewriteAll(epoch);
                }
            }
            assertThat(rows(gaining)).allMatch(List::isEmpty);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aDropLeavesNothingAndAnErasureMeanwhileIsComplete(long seed) {
        try (Replica replica = replica()) {
            Alone holding = duty(replica, 1, ALL, 0);
            holding.close(SINCE - 1, records(new Random(seed), 500));
            Alone dropping = goingOn(holding, duty(replica, 1, 0, ALL));
            for (long epoch = SINCE; epoch < SINCE + STEPS; epoch++) {
                long erased = NUMBERS[(int) (epoch - SINCE)];
                dropping.close(epoch, new Edges(0), List.of(new Erasure(erased, 1)), true);
                new TransferStep(TRANSFER, CALENDAR, dropping.agenda, epoch).drop(dropping);
                assertThat(replica.neighbours(erased)).isEmpty();
                assertThat(rows(replica)).noneMatch(row -> row.contains(erased));
            }
            assertThat(rows(replica)).allMatch(List::isEmpty);
            // A rewrite fails its checksum if an age has outlived its entry.
            replica.rewriteAll(SINCE + STEPS);
        }
    }

    private static Replica replica() {
        return new Replica(GROUPING.sharding(), new Duty(Samples.HOMES, ALL_TO_FIRST, 0), 0, Samples.LARGE_CACHE);
    }

    private static Alone duty(Replica replica, int index, long held, long stale) {
        Duty duty = new Duty(
                Samples.HOMES,
                ALL_TO_FIRST,
                index,
                Assignment.of(ALL_TO_FIRST).withClasses(List.of(held, held), List.of(stale, stale)));
        return new Alone(replica, new ShardGroup(GROUPING, 0, duty, replica.shards), CALENDAR);
    }

    private static Alone goingOn(Alone before, Alone after) {
        after.agenda = before.agenda;
        return after;
    }

    private static Edges records(Random random, int count) {
        Edges records = new Edges(count);
        for (int i = 0; i < count; i++) {
            int smaller = random.nextInt(NUMBERS.length - 1);
            records.add(NUMBERS[smaller], NUMBERS[random.nextInt(smaller + 1, NUMBERS.length)]);
        }
        return records;
    }

    private static List<List<Long>> rows(Replica replica) {
        return Arrays.stream(NUMBERS)
                .mapToObj(number ->
                        Arrays.stream(replica.neighbours(number)).boxed().toList())
                .toList();
    }

    private static long[] values(Alone duty) {
        Entries all = new Entries();
        Arrays.stream(NUMBERS)
                .forEach(a -> Arrays.stream(NUMBERS)
                        .forEach(b -> all.add(GROUPING.sharding().key(a), b)));
        all.sort();
        return duty.compute(group -> Valuation.NONE.ofStored(group, new Rows(), all));
    }
}
