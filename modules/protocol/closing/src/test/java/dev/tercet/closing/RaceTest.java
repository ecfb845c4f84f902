package dev.tercet.closing;

import static dev.tercet.closing.Rig.LEADERS;
import static dev.tercet.closing.Rig.SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Stage;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a cramped tuning, even the rig's few records are worth a race. The rig checks every epoch's credits. */
@Tag("slow")
class RaceTest {
    private static final List<String> OTHERS = LEADERS.subList(1, LEADERS.size());

    private final Rig rig = new Rig(1, Tuning.from(Draw.random(new Random(1), true)));

    @BeforeEach
    void awaitRace() {
        rig.world.runUntil(() -> rig.count(Counter.GRAPH_RACES, List.of(SPARE)) >= 8, 20_000);
        rig.world.runFor(1_000);
        assertThat(spareComputes()).isTrue();
    }

    @AfterEach
    void stop() {
        try (rig) {
            rig.assertCatchesUp();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a-1", SPARE})
    void aTwinThatStandsStillHoldsNobodyUpAndComesBackWithoutARewind(String twin) {
        long disturbances = disturbances();
        long compared = rig.count(Counter.GRAPH_LETTERS_COMPARED, OTHERS);

        rig.world.machine(twin).pause();
        for (int look = 0; look < 20; look++) {
            long epoch = epochOfATeamMate();
            rig.world.runFor(300);
            assertThat(epochOfATeamMate()).isGreaterThan(epoch);
        }
        rig.world.machine(twin).resume();
        rig.world.runFor(8_000);

        assertThat(rig.stagesDuring(1_000, List.of(twin))).contains(Stage.COMPUTING);
        assertThat(disturbances()).isEqualTo(disturbances);
        assertThat(rig.count(Counter.GRAPH_LETTERS_COMPARED, OTHERS)).isGreaterThan(compared);
    }

    @Test
    void aDeathMakesNobodyStartAgain() {
        long disturbances = disturbances();

        rig.world.machine("a-1").kill();
        rig.world.runFor(4_000);

        assertThat(disturbances()).isEqualTo(disturbances);
    }

    @Test
    void aTwinThatCrawlsSitsOutAndCopies() {
        long disturbances = disturbances();

        rig.world.machine("a-1").setSlowness(100);
        rig.world.runFor(8_000);

        assertThat(rig.count(Counter.GRAPH_RACES_LOST, List.of("a-1"))).isPositive();
        assertThat(disturbances()).isEqualTo(disturbances);
    }

    /** Each twin of part 0 asks another part for messages that are gone. A part rewinds only if every leader has asked. */
    @Test
    void twinsThatEachLackAnotherMessageDoNotWaitForEachOther() {
        Round gone = Round.lastOf(rig.checked());
        rig.world.runFor(5_000);
        long rewinds = rig.count(Counter.GRAPH_REWINDS, LEADERS);
        long lostRaces = rig.count(Counter.GRAPH_RACES_LOST, List.of(SPARE));

        rig.setback = listen -> Optional.of(gone)
                .filter(_ -> listen.receiver() == 0
                        && listen.sender().index() == (listen.node().equals(SPARE) ? 4 : 2));

        assertThat(rig.world.runUntil(() -> rig.count(Counter.GRAPH_REWINDS, LEADERS) > rewinds, 10_000))
                .as("the first twin gets its rewind")
                .isTrue();
        assertThat(rig.count(Counter.GRAPH_RACES_LOST, List.of(SPARE))).isGreaterThan(lostRaces);
        rig.setback = _ -> Optional.empty();
    }

    @Test
    void theRaceEndsWhenTheProcessorsAreFull() {
        rig.world.machine(SPARE).setProcessorLoad(0.9);

        rig.world.runFor(6_000);

        assertThat(spareComputes()).isFalse();
    }

    @Test
    void withFewProcessorsToSpareTwinsOnlyStayWarmAndJoinAtOnce() {
        rig.stopRecords();
        rig.world.runFor(15_000);
        rig.world.machine(SPARE).setProcessorLoad(0.7);
        rig.resumeRecords();
        rig.world.runFor(10_000);
        assertThat(spareComputes()).isFalse();
        long wakings = rig.count(Counter.GRAPH_WAKINGS, List.of(SPARE));

        rig.world.machine("a-1").setSlowness(70);
        rig.world.runFor(500);

        assertThat(spareComputes()).isTrue();
        assertThat(rig.count(Counter.GRAPH_WAKINGS, List.of(SPARE))).isEqualTo(wakings);
        rig.world.machine("a-1").setSlowness(1);
    }

    @Test
    void norDoTheyRaceBesideOtherLeadersIfTheTeamHasLittleTimeToSpare() {
        rig.stopRecords();
        rig.world.runFor(15_000);
        rig.world.machines().forEach(machine -> machine.setSlowness(7));
        rig.resumeRecords();
        rig.world.runFor(10_000);

        // Slow machines now and then take so long that a twin helps for a few seconds. A race would leave no gap at
        // all.
        assertThat(IntStream.range(0, 60).anyMatch(_ -> !spareComputes())).isTrue();
        rig.world.machines().forEach(machine -> machine.setSlowness(1));
    }

    /** The failure detector alone would take a second and a half. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWarmTwinIsCalledWhenItsLeaderStallsOrDiesAndNobodyStartsAgain(boolean dies) {
        rig.world.machine(SPARE).setProcessorLoad(0.9);
        assertThat(rig.world.runUntil(() -> !rig.at(SPARE).peers().racesHere(new Part(0, 2)), 10_000))
                .isTrue();
        rig.world.runFor(2_000);
        List<String> others = List.of("a-1", "a-3", "a-4");
        long starts = rig.count(Counter.GRAPH_LEADER_STARTS, others);
        long checked = rig.checked();

        if (dies) {
            rig.world.machine("a-2").kill();
        } else {
            rig.world.machine("a-2").pause();
        }

        assertThat(rig.world.runUntil(() -> rig.checked() > checked + 5, 1_200)).isTrue();
        rig.world.runFor(3_000);
        assertThat(rig.count(Counter.GRAPH_LEADER_STARTS, others)).isEqualTo(starts);
    }

    @Test
    void itEndsWhenTheRecordsDo() {
        rig.stopRecords();

        rig.world.runFor(9_000);

        assertThat(rig.stagesDuring(1_000, List.of(SPARE))).isEmpty();
    }

    private boolean spareComputes() {
        return rig.stagesDuring(1_000, List.of(SPARE)).contains(Stage.COMPUTING);
    }

    private long epochOfATeamMate() {
        return rig.at("a-2")
                .peers()
                .report("a-2")
                .orElseThrow()
                .graphs()
                .getFirst()
                .logged();
    }

    private long disturbances() {
        return rig.count(Counter.GRAPH_REWINDS, OTHERS) + rig.count(Counter.GRAPH_LEADER_STARTS, OTHERS);
    }
}
