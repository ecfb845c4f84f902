package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackupScheduleTest {
    private final List<Long> attempts = new ArrayList<>();
    private final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private Optional<BackupSchedule.Taken> newest = Optional.empty();
    private ErrorCode failure;
    private long now = 130_000;

    @Test
    void eachPeriodGetsOneBackupWhateverRestarts() {
        runUntil(schedule(), 250_000);
        now = 260_000;
        runUntil(schedule(), 350_000);
        now = 770_000;
        runUntil(schedule(), 790_000);

        assertThat(attempts).containsExactly(130_000L, 200_000L, 300_000L, 770_000L);
    }

    @Test
    void aFailureIsTriedAgainAndShowsInTheMetrics() {
        BackupSchedule schedule = schedule();
        schedule.bindTo(meters);
        runUntil(schedule, 190_000);
        failure = ErrorCode.NO_REPLY;
        runUntil(schedule, 220_000);

        assertThat(meters.scrape())
                .contains(
                        "tercet_backup_failures_total 3.0",
                        "tercet_backup_period_seconds 100.0",
                        "tercet_backup_watermark_timestamp_seconds 130.0");
        failure = null;
        runUntil(schedule, 290_000);
        assertThat(attempts).containsExactly(130_000L, 200_000L, 205_000L, 215_000L, 235_000L);
    }

    @Test
    void aRefusedTokenEndsIt() {
        failure = ErrorCode.UNAUTHENTICATED;

        assertThatThrownBy(() -> schedule().step(now)).isInstanceOf(TercetException.class);
    }

    @Test
    void whatIsKeptNeedsItsUnit() {
        assertThat(Run.tercet("backup", "--to", "nowhere", "--keep", 14).err()).contains("like 36h or 14d");
        for (String months : List.of("6m", "1m15d")) {
            assertThat(Run.tercet("backup", "--keep", months).err()).contains("easily misread");
        }
    }

    private BackupSchedule schedule() {
        return new BackupSchedule(100_000, () -> newest, this::backUp, _ -> {});
    }

    private void backUp() {
        attempts.add(now);
        if (failure != null) {
            throw new TercetException(failure, "it failed");
        }
        newest = Optional.of(new BackupSchedule.Taken(now, now + 10_000, false));
        now += 10_000;
    }

    private void runUntil(BackupSchedule schedule, long end) {
        while (now < end) {
            long pause = schedule.step(now);
            now += pause;
        }
    }
}
