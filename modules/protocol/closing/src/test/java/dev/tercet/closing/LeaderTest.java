package dev.tercet.closing;

import static dev.tercet.closing.Rig.LEADERS;
import static dev.tercet.closing.Rig.SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Counter;
import dev.tercet.platform.Stage;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stages that docs/dev/architecture.md lists, as a team of eight shows them. The rig checks every epoch's credits. */
class LeaderTest {
    private static final List<String> ALL_BUT_THE_FIRST = LEADERS.subList(1, LEADERS.size());

    private final Rig rig = new Rig(1);

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aSteadyTeamGoesThroughEveryStageButSeekingAndItsFollowerThroughNone() {
        assertThat(rig.stagesDuring(3_000, LEADERS))
                .containsExactly(
                        Stage.IDLE, Stage.COMPUTING, Stage.EXCHANGING, Stage.APPLYING, Stage.CREDITING, Stage.LOGGING);
        assertThat(rig.stagesDuring(1_000, List.of(SPARE))).isEmpty();
        rig.assertCatchesUp();
    }

    @Test
    void anEmptyEpochIsOnlyLogged() {
        rig.stopRecords();
        rig.world.runFor(1_000);

        assertThat(rig.stagesDuring(2_000, LEADERS)).isSubsetOf(Stage.IDLE, Stage.LOGGING);
        rig.assertCatchesUp();
    }

    @Test
    void itIsIdleUntilEveryLaneHasSealedTheEpoch() {
        long last = rig.stallOneLane();
        rig.world.runFor(1_000);

        assertThat(rig.stagesDuring(5_000, LEADERS)).containsExactly(Stage.IDLE);
        assertThat(rig.checked()).isEqualTo(last);
        rig.resumeLane();
        rig.assertCatchesUp();
    }

    @Test
    void itWaitsForATeamMateThatStandsStillAndThenGoesOnWithoutARewind() {
        long rewinds = rig.count(Counter.GRAPH_REWINDS, LEADERS);
        rig.world.machine("a-2").pause();
        rig.world.runFor(400);
        long before = rig.checked();

        assertThat(rig.stagesDuring(400, List.of("a-3", "a-4")))
                .isNotEmpty()
                .isSubsetOf(Stage.EXCHANGING, Stage.CREDITING);
        assertThat(rig.checked()).isEqualTo(before);
        rig.world.machine("a-2").resume();
        rig.assertCatchesUp();
        assertThat(rig.count(Counter.GRAPH_REWINDS, LEADERS)).isEqualTo(rewinds);
    }

    /** The delays spread the deaths over the stages of an epoch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 17, 34, 51, 68, 85})
    void aFollowerTakesADeadTeamMatesPlaceAndGivesItBack(int delayMillis) {
        rig.world.runFor(delayMillis);
        long starts = rig.count(Counter.GRAPH_LEADER_STARTS, ALL_BUT_THE_FIRST);
        rig.world.machine("a-1").kill();
        rig.assertCatchesUp();
        rig.world.runFor(1_000);
        assertThat(rig.stagesDuring(1_000, List.of(SPARE))).contains(Stage.COMPUTING);
        assertThat(ALL_BUT_THE_FIRST)
                .allMatch(node -> rig.stagesDuring(500, List.of(node)).contains(Stage.COMPUTING));
        // One that hears of the new leader before it hears of the death need not start again at all.
        assertThat(rig.count(Counter.GRAPH_LEADER_STARTS, ALL_BUT_THE_FIRST)).isLessThanOrEqualTo(starts + 6);

        rig.boot("a-1");
        rig.world.runFor(8_000);
        assertThat(rig.stagesDuring(1_000, List.of(SPARE))).isEmpty();
        rig.assertCatchesUp();
    }

    @Test
    void theTeamSeeksBackToAMateThatIsBehind() {
        rig.world.machine(SPARE).kill();
        rig.world.runFor(4_000);
        long rewinds = rig.count(Counter.GRAPH_REWINDS, ALL_BUT_THE_FIRST);
        rig.world.machine("a-1").kill();
        rig.boot(SPARE);

        assertThat(rig.stagesDuring(10_000, ALL_BUT_THE_FIRST)).contains(Stage.SEEKING);
        assertThat(rig.count(Counter.GRAPH_REWINDS, ALL_BUT_THE_FIRST)).isGreaterThanOrEqualTo(rewinds + 6);
        rig.assertCatchesUp();
    }

    @Test
    void allLoseTheirPowerAndComputeTheLostEpochsAgain() {
        LEADERS.forEach(node -> rig.world.machine(node).losePower());
        rig.world.machine(SPARE).losePower();
        LEADERS.forEach(rig::boot);
        rig.boot(Rig.READER);
        rig.world.runFor(3_000);
        rig.assertCatchesUp();
    }
}
