package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScheduleTest {
    private final Schedule schedule = Schedule.FIRST
            .reaching(100)
            .withNextRules()
            .reaching(200)
            .withNextRules()
            .reaching(300);

    @Test
    void newRulesStartJustBeyondTheHorizon() {
        assertThat(schedule.numberAt(100)).hasValue(0);
        assertThat(schedule.numberAt(101)).hasValue(1);
        assertThat(schedule.endOf(1)).isEqualTo(200);
        assertThat(schedule.numberAt(300)).hasValue(2);
        assertThat(schedule.numberAt(301)).isEmpty();
    }

    @Test
    void theHorizonNeverMovesBack() {
        assertThat(schedule.reaching(250)).isEqualTo(schedule);
    }

    @Test
    void onlyRulesThatHaveEndedAreDropped() {
        assertThat(schedule.from(100)).isEqualTo(schedule);
        assertThat(schedule.from(101).numberAt(100)).isEmpty();
        assertThat(schedule.from(101).numberAt(101)).hasValue(1);
        assertThat(schedule.from(1000).numberAt(201)).hasValue(2);
    }
}
