package dev.tercet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Assignment;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import dev.tercet.model.Transfer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StagesTest {
    private static final int REGIONS = 5;
    private static final long HISTORY = 100;

    @Test
    void eachMissingClassIsCopiedOnceAndNoTripleIsEverWithoutItsClasses() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            Plan before = anyPlan(random);
            Plan goal = anyPlan(random);
            List<Assignment> stages = new Stages(goal, HISTORY).from(Assignment.of(before));
            assertThat(stages.getLast().fulfils(goal)).isTrue();
            stages.forEach(StagesTest::assertSound);
            for (int duty = 0; duty < REGIONS; duty++) {
                assertThat(copiesTo(duty, stages)).isEqualTo(Long.bitCount(goal.counted(duty) & ~before.counted(duty)));
            }
        }
    }

    @Test
    void theGoalMayChangeAtAnyStage() {
        Random random = new Random(2);
        for (int trial = 0; trial < 200; trial++) {
            List<Assignment> first = new Stages(anyPlan(random), HISTORY).from(Assignment.of(anyPlan(random)));
            Plan goal = anyPlan(random);
            List<Assignment> second = new Stages(goal, HISTORY).from(first.get(random.nextInt(first.size())));
            assertThat(second.getLast().fulfils(goal)).isTrue();
            second.forEach(StagesTest::assertSound);
        }
    }

    @Test
    void triplesWaitForAHistoryAfterTheLastCopy() {
        Plan goal = plan(List.of(1, 1, 1, 1));
        Stages stages = new Stages(goal, HISTORY);
        Assignment copying = stages.next(Assignment.of(plan(List.of(0, 0, 0, 0))), 0);
        Transfer done =
                copying.transfer().withStride(Transfer.PLACES).startingAt(10).restAfter(10, 5);
        Assignment copied = stages.next(copying.with(done), 10);
        assertThat(stages.next(copied, 9 + HISTORY)).isEqualTo(copied);
        assertThat(stages.next(copied, 10 + HISTORY).owners()).isEqualTo(goal.owners());
    }

    /** Two duties trade all their triples. Each holds two classes of three, and gains the third. */
    @Test
    void aDutyWithoutRoomGivesBeforeItTakes() {
        Assignment present = Assignment.of(plan(List.of(0, 0, 1, 1)));
        Plan goal = plan(List.of(1, 1, 0, 0));
        Layout layout = new Layout(goal, List.of(List.of(List.of("a")), List.of(List.of("b"))));
        List<Long> sizes = List.of(100L, 100L, 100L);

        Room oneHasRoom = new Room(layout, present, sizes, Map.of("a", 0L, "b", 100L));
        List<Assignment> stages = new Stages(goal, HISTORY, oneHasRoom::fits).from(present);
        assertThat(stages.getLast().fulfils(goal)).isTrue();
        assertThat(stages)
                .allMatch(stage ->
                        Long.bitCount(stage.held().get(0) | stage.stale().get(0)) <= 2);

        Room none = new Room(layout, present, sizes, Map.of("a", 99L, "b", 99L));
        assertThat(new Stages(goal, HISTORY, none::fits).from(present).getLast().fulfils(goal))
                .isFalse();
    }

    @Test
    void thePlannerMovesTriplesOnlyWhereThatPays() {
        Topology topology = Topology.halvard();
        Traffic traffic = Traffic.expected(topology);
        Plan best = Planner.plan(topology, traffic);
        assertThat(Planner.withBetterOwners(best, best.homes(), topology, Set.of(), traffic)
                        .owners())
                .isEqualTo(best.owners());

        Plan scattered = best.withOwners(anyPlan(new Random(3)).owners());
        Plan better = Planner.withBetterOwners(scattered, best.homes(), topology, Set.of(), traffic);
        assertThat(Forecast.of(topology, Set.of(), traffic, better).copies())
                .isLessThan(Forecast.of(topology, Set.of(), traffic, scattered).copies() / 1.5);
    }

    private static void assertSound(Assignment stage) {
        Transfer transfer = stage.transfer();
        for (int duty = 0; duty < stage.duties(); duty++) {
            long gains = transfer == null ? 0 : transfer.gains().get(duty);
            long whole = stage.held().get(duty) & ~gains;
            assertThat(plan(stage.owners()).counted(duty) & ~whole).isZero();
            assertThat(stage.held().get(duty) & stage.stale().get(duty)).isZero();
            if (gains != 0) {
                assertThat(transfer.source()).isNotEqualTo(duty);
                assertThat(gains & ~stage.held().get(transfer.source())).isZero();
            }
        }
    }

    private static int copiesTo(int duty, List<Assignment> stages) {
        return stages.stream()
                .filter(stage -> stage.transfer() != null)
                .mapToInt(stage -> Long.bitCount(stage.transfer().gains().get(duty)))
                .sum();
    }

    private static Plan anyPlan(Random random) {
        return plan(random.ints(Regions.triples(REGIONS), 0, REGIONS).boxed().toList());
    }

    private static Plan plan(List<Integer> owners) {
        int regions = owners.size() == Regions.triples(REGIONS) ? REGIONS : 2;
        return new Plan(
                owners, IntStream.range(0, regions).boxed().toList(), Collections.nCopies(regions, 0), List.of());
    }
}
