package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A checker that never fails proves nothing. Each bug must be caught by the checker of the promise that it breaks. */
@Tag("slow")
class PlantedBugsTest {
    private static final int SEEDS = 20;
    private static final Topology TOPOLOGY =
            Topologies.of(3, 2, new Settings(250, 1, null, null, null).withParts(1, 2));

    @Test
    void anAnswerFromAnEarlierEpochIsCaught() {
        assertCaught(PlantedBugs::answerFromAnEarlierEpoch, Act.NODE_FAULT, Checker.EXACT_AT_T);
    }

    /** Replicas compare their counts, and would rather freeze T than give a wrong answer. */
    @Test
    void aDoubleCountOnReplayIsCaught() {
        assertCaught(PlantedBugs::doubleCountOnReplay, Act.NODE_FAULT, Recovery.PROMISE);
    }

    @Test
    void anAcknowledgementAfterOneCopyIsCaught() {
        assertCaught(PlantedBugs::acknowledgeAfterOneCopy, Act.CUT, Checker.LONE_SITE_ACKNOWLEDGES_NOTHING);
        assertCaught(PlantedBugs::acknowledgeAfterOneCopy, Act.RETIRE, Checker.ACKNOWLEDGED_SURVIVES);
    }

    /** The two sites that count a duty miss different records, and so disagree. */
    @Test
    void aWatermarkAdvancedByTimeoutIsCaught() {
        assertCaught(
                platform -> PlantedBugs.advanceByTimeout(platform, TOPOLOGY.settings()), Act.CUT, Recovery.PROMISE);
    }

    /** The lost edges show as a freeze, since the cluster does not answer without them. */
    @Test
    void aDeletionOfTheLastDurableCopyIsCaught() {
        assertCaught(PlantedBugs::skipSyncs, Act.LOSS_AT_A_DELETION, Recovery.PROMISE);
    }

    @Test
    void aStoringReplicaThatCouldNotWakeAloneIsCaught() {
        assertCaught(PlantedBugs::loseTakenFiles, PlantedBugsTest::withTrimmedLogs, Recovery.PROMISE);
    }

    @Test
    void replicasThatKeepWakingAreCaught() {
        assertCaught(PlantedBugs::refuseTakenFiles, PlantedBugsTest::withTrimmedLogs, StoringActs.ONE_IS_HOT);
    }

    private static Scenario withTrimmedLogs(long seed) {
        return new Scenario(
                seed,
                Shapes.withShortHistory(TOPOLOGY),
                List.of(Act.LOSS_OF_HOT_REPLICAS),
                Tuning.from(Draw.random(new Random(seed), true)),
                true);
    }

    private static void assertCaught(UnaryOperator<Platform> bug, Act act, Checker checker) {
        assertCaught(bug, act, checker.name());
    }

    private static void assertCaught(UnaryOperator<Platform> bug, Act act, String checker) {
        assertCaught(bug, seed -> new Scenario(seed, TOPOLOGY, List.of(act)), checker);
    }

    private static void assertCaught(UnaryOperator<Platform> bug, Function<Long, Scenario> scenarios, String checker) {
        OptionalLong caught = LongStream.range(0, SEEDS)
                .filter(seed -> Simulation.run(scenarios.apply(seed), bug).violations().stream()
                        .anyMatch(violation -> violation.promise().equals(checker)))
                .findFirst();
        assertThat(caught).as("a seed in which %s catches the bug", checker).isPresent();
        System.out.println(checker + " caught the bug with seed " + caught.getAsLong());
        assertThat(Simulation.run(scenarios.apply(caught.getAsLong()), UnaryOperator.identity())
                        .violations())
                .as("without the bug")
                .isEmpty();
    }
}
