package dev.tercet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Assignment;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Prefixes;
import dev.tercet.model.Regions;
import dev.tercet.model.Regrouping;
import dev.tercet.model.Transfer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PrefixStagesTest {
    private static final int REGIONS = 4;
    private static final Prefixes FOUNDING = new Prefixes(Map.of("1", 0, "2", 1, "31", 2, "4", 3));
    private static final List<String> PREFIXES = List.of("1", "2", "3", "31", "312", "4", "45", "5");

    @Test
    void everyEdgeThatADutyWillNeedIsCopiedAndEveryOneThatItLosesIsDropped() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            List<Integer> sites = List.of(0, 1, 2, 3);
            Plan plan = new Plan(
                    random.ints(Regions.triples(REGIONS), 0, REGIONS).boxed().toList(), sites, sites, List.of());
            Prefixes before = moved(FOUNDING, random);
            Prefixes after = moved(moved(before, random), random);
            List<Assignment> stages = new PrefixStages(FOUNDING, after, 10)
                    .from(Assignment.of(plan).withPrefixes(before));
            Homes was = new Homes(before, REGIONS, trial);
            Homes is = was.with(after);

            assertThat(stages.getLast().fulfils(plan)).isTrue();
            assertThat(stages.getLast().prefixes()).isEqualTo(after);
            for (int edge = 0; edge < 500; edge++) {
                long a = random.nextLong(1_000, 7_000);
                long b = random.nextLong(1_000, 7_000);
                int duty = random.nextInt(REGIONS);
                long had = plan.counted(duty) & 1L << was.edgeClass(a, b);
                long has = plan.counted(duty) & 1L << is.edgeClass(a, b);
                if (had == 0 && has != 0) {
                    int source = plan.edgeCounter(was.of(a), was.of(b));
                    assertThat(stages.stream().map(Assignment::transfer).filter(Objects::nonNull))
                            .anyMatch(copy ->
                                    copy.source() == source && (copy.gains().get(duty) & has) != 0);
                } else if (had != 0 && has == 0) {
                    Regrouping drop =
                            Objects.requireNonNull(stages.get(stages.size() - 2).regrouping());
                    assertThat(drop.stale().get(duty) & had).isNotZero();
                }
            }
        }
    }

    @Test
    void aPrefixThatIsMovedBackIsDroppedWithoutCounting() {
        List<Integer> sites = List.of(0, 1, 2, 3);
        Plan plan = new Plan(
                new Random(1).ints(Regions.triples(REGIONS), 0, REGIONS).boxed().toList(), sites, sites, List.of());
        Prefixes away = FOUNDING.with("12", 3);
        Assignment copying =
                new PrefixStages(FOUNDING, away, 10).from(Assignment.of(plan)).get(2);

        List<Assignment> back = new PrefixStages(FOUNDING, away.with("12", 0), 10).from(copying);

        assertThat(back).hasSize(3).allMatch(stage -> stage.prefixes() == null);
        assertThat(back.get(1).transfer()).extracting(Transfer::drops).isEqualTo(true);
    }

    private static Prefixes moved(Prefixes prefixes, Random random) {
        return prefixes.with(PREFIXES.get(random.nextInt(PREFIXES.size())), random.nextInt(REGIONS));
    }
}
