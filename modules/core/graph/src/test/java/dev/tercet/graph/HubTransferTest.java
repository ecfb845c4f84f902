package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Assignment;
import dev.tercet.model.Build;
import dev.tercet.model.Dates;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers of hubs between duties of four groups. No step may take a hub's whole row, and none may miss an edge. */
class HubTransferTest {
    private static final int HUB_ROW = 24;
    private static final Grouping GROUPING = new Grouping(new Sharding(7, 8), 4, 6, HUB_ROW, 2_000);
    private static final Calendar CALENDAR =
            new Calendar(RetentionPolicy.first(3_600, 0), Settings.DEFAULT.withEpochs(1_000, 1), GROUPING);
    private static final Plan ALL_TO_FIRST = Samples.plan(new Random(0), 1);
    private static final long ALL = ALL_TO_FIRST.counted(0);
    private static final int SINCE = 20;
    private static final int STEPS = 32;
    private static final int CONTACTS = 8_000;
    private static final Transfer COPY = sweep(0, ALL);
    private static final Transfer DROP = sweep(Transfer.DROP, 0);

    /** An even share of the hub's two entries and one age for each edge, and as much again for chance. */
    private static final int MOST_CHANGES_A_STEP = 2 * 3 * CONTACTS / STEPS;

    private final Together source = duty();
    private final Together gaining = duty();

    @AfterEach
    void close() {
        source.replica.close();
        gaining.replica.close();
    }

    /** The hub is the smaller end of all of its edges, of half of them, or of none. */
    @ParameterizedTest
    @ValueSource(longs = {999, 1_000 + CONTACTS / 2, 1_000 + CONTACTS})
    void aQuietHubIsCopiedAShareAtATimeAndIsSlicedWhereItArrives(long hub) {
        fill(hub);
        beginCopy();
        for (long epoch = SINCE; epoch < SINCE + STEPS; epoch++) {
            closeBoth(epoch, new Edges(0), List.of());
            assertThat(changed(gaining)).isLessThan(MOST_CHANGES_A_STEP);
        }
        assertThat(gaining.replica.neighbours(hub)).isEqualTo(source.replica.neighbours(hub));
        assertThat(gaining.replica.hubs()).containsExactly(hub);
    }

    @Test
    void aHubIsDroppedAShareAtATime() {
        long hub = 999;
        fill(hub);
        source.duty = duty(0, 0, ALL, DROP);
        for (long epoch = SINCE; epoch < SINCE + STEPS; epoch++) {
            close(source, epoch, new Edges(0), List.of());
            drop(epoch);
            assertThat(changed(source)).isLessThan(MOST_CHANGES_A_STEP);
        }
        assertThat(source.replica.neighbours(hub)).isEmpty();
    }

    /** The subscriber's own step may still be ahead, but a hub's edges go in the steps of their other ends. */
    @Test
    void noEdgeOutlastsADropDuringWhichASubscriberBecomesAHub() {
        long number = 999;
        close(source, SINCE - 1, star(number, 200), List.of());
        assertThat(source.replica.hubs()).isEmpty();
        source.duty = duty(0, 0, ALL, DROP);
        // The first step is taken before the subscriber turns.
        drop(SINCE);
        for (long epoch = SINCE + 1; epoch < SINCE + STEPS; epoch++) {
            close(source, epoch, new Edges(0), List.of());
            drop(epoch);
        }
        assertThat(source.replica.neighbours(number)).isEmpty();
    }

    /** A turn changes when a subscriber's edges are due, perhaps to a step that is over. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noEdgeIsMissedWhileSubscribersBecomeHubsAndStopBeingSo(long seed) {
        Random random = new Random(seed);
        long[] numbers = LongStream.rangeClosed(101, 220).toArray();
        for (long epoch = 1; epoch < SINCE; epoch++) {
            close(source, epoch, among(numbers, 80, random), List.of());
        }
        long[] hubsBefore = source.replica.hubs();
        beginCopy();
        for (long epoch = SINCE; epoch < SINCE + STEPS; epoch++) {
            // Rows first grow past the limit, and then most subscribers are erased, so that the hubs that are left
            // shrink.
            boolean grows = epoch < SINCE + STEPS / 4;
            List<Erasure> erasures = grows
                    ? List.of()
                    : random.ints(10, 0, numbers.length)
                            .distinct()
                            .filter(index -> index % 8 != 0)
                            .mapToObj(index -> new Erasure(numbers[index], 1))
                            .toList();
            closeBoth(epoch, among(numbers, grows ? 30 : 0, random), erasures);
        }
        assertThat(hubsBefore).isNotEmpty();
        assertThat(source.replica.hubs()).isNotEqualTo(hubsBefore);
        assertThat(Arrays.stream(numbers).mapToObj(source.replica::neighbours)).anyMatch(row -> row.length > 0);
        for (long number : numbers) {
            assertThat(gaining.replica.neighbours(number)).isEqualTo(source.replica.neighbours(number));
        }
    }

    /** The next step must take the whole row of a new hub, so it may not wait for the end of the pause. */
    @Test
    void aRowThatBecomesAHubDuringAPauseIsNotCopiedInOneStep() {
        long hub = 999;
        close(source, SINCE - 1, star(hub, HUB_ROW), List.of());
        beginCopy();
        int pause = SINCE + STEPS / 2;
        int resume = pause + 40;
        Transfer paused = COPY.restAfter(pause - 1, 1).withStride(0).startingAt(pause);
        Transfer resumed =
                paused.restAfter(resume - 1, 1).withStride(COPY.stride()).startingAt(resume);
        for (int epoch = SINCE; epoch < resume + STEPS; epoch++) {
            Transfer transfer = epoch < pause ? COPY : epoch < resume ? paused : resumed;
            Edges records = new Edges(0);
            for (int i = 0; transfer.stride() == 0 && i < 100; i++) {
                records.add(hub, 100L * epoch + i);
            }
            close(source, epoch, records, List.of());
            close(gaining, epoch, records, List.of());
            if (transfer.nextStep(epoch - 1, 1) == epoch) {
                assertThat(copy(transfer, epoch)).isLessThan(3_000);
            }
        }
        assertThat(gaining.replica.neighbours(hub)).hasSize(HUB_ROW + 4_000).isEqualTo(source.replica.neighbours(hub));
    }

    private void fill(long hub) {
        close(source, 1, star(hub, CONTACTS), List.of());
        close(source, 2, new Edges(0), List.of());
        assertThat(source.replica.hubs()).containsExactly(hub);
    }

    private static Edges star(long hub, int contacts) {
        Edges star = new Edges(contacts);
        LongStream.range(1_000, 1_000 + contacts)
                .filter(contact -> contact != hub)
                .forEach(contact -> star.add(Math.min(hub, contact), Math.max(hub, contact)));
        return star;
    }

    private void drop(long epoch) {
        source.each(member -> {
            new TransferStep(DROP, CALENDAR, member.agenda, epoch).drop(member);
            return true;
        });
    }

    private void beginCopy() {
        source.duty = duty(0, ALL, 0, COPY);
        gaining.duty = duty(1, ALL, 0, COPY);
    }

    private void closeBoth(long epoch, Edges records, List<Erasure> erasures) {
        close(source, epoch, records, erasures);
        close(gaining, epoch, records, erasures);
        copy(COPY, epoch);
    }

    /** Takes one step, and returns the bytes that it has sent. */
    private int copy(Transfer transfer, long epoch) {
        List<byte[]> copies = source.each(member -> new TransferStep(transfer, CALENDAR, member.agenda, epoch)
                .copy(member, List.of(ALL))
                .getFirst());
        gaining.each(member -> {
            new TransferStep(transfer, CALENDAR, member.agenda, epoch).adopt(member, copies.get(member.index));
            return true;
        });
        return copies.stream().mapToInt(copy -> copy.length).sum();
    }

    private static void close(Together duty, long epoch, Edges records, List<Erasure> erasures) {
        List<Edges> dealt = GROUPING.deal(records);
        duty.each(member -> {
            Forgetting forgetting = new Forgetting(member, CALENDAR, member.agenda, epoch, erasures, Build.FORMAT);
            forgetting.depart();
            forgetting.finish(forgetting
                    .arrive(Arrivals.of(Dates.NONE, 1, _ -> dealt.get(member.index)))
                    .changes());
            member.agenda = forgetting.agenda();
            return true;
        });
    }

    private static int changed(Together duty) {
        return duty.members.stream().mapToInt(member -> member.changed).sum();
    }

    private static Edges among(long[] numbers, int count, Random random) {
        Edges records = new Edges(count);
        while (records.size() < count) {
            long a = numbers[random.nextInt(numbers.length)];
            long b = numbers[random.nextInt(numbers.length)];
            if (a != b) {
                records.add(Math.min(a, b), Math.max(a, b));
            }
        }
        return records;
    }

    private static Transfer sweep(int source, long gained) {
        return Transfer.of(source, List.of(0L, gained))
                .withStride(Transfer.PLACES / STEPS)
                .startingAt(SINCE);
    }

    private static Together duty() {
        Duty duty = new Duty(Samples.HOMES, ALL_TO_FIRST, 0);
        return new Together(new Replica(GROUPING.sharding(), duty, 0, Samples.LARGE_CACHE), GROUPING, duty);
    }

    private static Duty duty(int index, long held, long stale, Transfer transfer) {
        Assignment assignment = Assignment.of(ALL_TO_FIRST).withClasses(List.of(held, held), List.of(stale, stale));
        return new Duty(Samples.HOMES, ALL_TO_FIRST, index, assignment.with(transfer));
    }
}
