package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.reading.Rejected;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallTimesTest {
    private static final long MINUTE = Instant.parse("2026-03-04T15:06:00Z").toEpochMilli() / 60_000;
    private static final CallTimes UNTOLD = new CallTimes(null, null, false);
    private static final CallTimes IN_OSLO = new CallTimes(ZoneId.of("Europe/Oslo"), CallDates.Order.DMY, false);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-03-04T15:06:07Z",
                " 2026-03-04t15:06z ",
                "2026-03-04 16:06:07.123456+01",
                "2026-03-04T20:36:07,5+0530",
                "2026-03-04T16:06:07+01:00[Europe/Oslo]",
                "2026-03-04 15:06:07 UTC",
                "2026-03-04 16:06:07 +0100 CET",
                "2026/03/04 16:06 CET",
                "Wed 04.03.2026 16:06 CET",
                "2026-03-04 4:06:07 p.\u00a0m. CET",
                "2026-03-04 10:06:07 America/New_York",
                "2026-03-04 15:06:07 WET",
                "Wed, 04 Mar 2026 15:06:07 UT",
                "15:06:07.000 UTC Wed Mar 04 2026",
                "04-MAR-2026 11.06.07.000000 PM ASIA/SINGAPORE",
                "1772636767.25",
                "1772636767000",
                "1772636767000000",
                "1772636767000000000",
                "1.772636767E+12",
                "20260304T150607Z",
                "20260304160607+0100",
                "Wed, 04 Mar 2026 15:06:07 GMT",
                "Wed Mar  4 15:06:07 UTC 2026",
                "04/Mar/2026:10:06:07 -0500",
                "March 4th, 2026 at 3:06\u202fPM UTC",
                "4.3.2026 16.06.07 GMT+1",
                "Wed Mar 04 2026 16:06:07 GMT+0100 (Central European Time)"
            })
    void aTimeThatSaysItAllNeedsNoOption(String written) throws Rejected {
        assertThat(UNTOLD.read(written) / 60_000).isEqualTo(MINUTE);
        assertThat(IN_OSLO.read(written) / 60_000).isEqualTo(MINUTE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-03-04 16:06:07 | --time-zone
            20260304160607 | --time-zone
            20260304 16:06:07 | --time-zone
            Wed Mar  4 16:06:07 2026 | --time-zone
            2026-03-04 04:06p | --time-zone
            202603041606 | --time-zone
            04032026160607 | --date-order
            4032026160607 | --date-order
            04/03/2026 15:06Z | --date-order
            4-3-26 4:06:07 pm | --date-order
            04-MAR-26 04.06.07.000000 PM | --date-order
            """)
    void oneThatCouldMeanTwoMomentsNamesTheOptionThatSettlesIt(String written, String option) throws Rejected {
        assertThatThrownBy(() -> UNTOLD.read(written)).hasMessageContaining(option);
        assertThat(IN_OSLO.read(written) / 60_000).isEqualTo(MINUTE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | missing
            0 | since 1970
            1512261605 | year has two
            011226160500 | year has two
            46085.63 | spreadsheet
            1.77264E+12 | lost digits
            1970-01-01T00:00:00Z | placeholder
            9999-12-31T00:00:00Z | ahead
            2025-10-26 02:30 | twice
            2026-03-29 02:30 | skipped
            2026-02-30 12:00 | no such date
            03/24/2026 12:00 | no such date
            2026-03-04 16:06 PM | no such date
            2026-03-04 | --backfill
            16:06:07 | known way
            2026-03-04 07:06 PST | word after
            2026-03-04 04:06P | word after
            2026-03-04 16:05-16:10 | end of the call
            yesterday | known way
            """)
    void whatIsNoTimeOfACallIsRejectedWithItsCause(String written, String cause) {
        assertThatThrownBy(() -> IN_OSLO.read(written)).hasMessageContaining(cause);
    }

    @Test
    void tenDigitsAreSecondsUnlessTheUserSpeaksOfDates() throws Rejected {
        assertThat(UNTOLD.read("1772636767") / 60_000).isEqualTo(MINUTE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2025-11-02 01:30 CDT | America/Chicago | 2025-11-02T06:30:00Z
            2025-11-02 01:30 CST | America/Chicago | 2025-11-02T07:30:00Z
            2026-03-04 07:06 PST | America/Los_Angeles | 2026-03-04T15:06:00Z
            2026-03-04 23:06 CST | Asia/Shanghai | 2026-03-04T15:06:00Z
            2026-03-04 20:36 IST | Asia/Kolkata | 2026-03-04T15:06:00Z
            2026-03-04 18:06 MSK | Europe/Moscow | 2026-03-04T15:06:00Z
            2025-07-04 16:06 BST | Europe/London | 2025-07-04T15:06:00Z
            260320160500 | UTC | 2026-03-20T16:05:00Z
            """)
    void theOptionsSettleAShortNameOrAShortYear(String written, ZoneId zone, Instant meant) throws Rejected {
        assertThat(new CallTimes(zone, CallDates.Order.YMD, false).read(written))
                .isEqualTo(meant.toEpochMilli());
    }

    @Test
    void aNamedMonthIsNeverTheDay() {
        assertThatThrownBy(() -> new CallTimes(null, CallDates.Order.MDY, true).read("11-DEC-25"))
                .hasMessageContaining("not mdy");
    }

    @Test
    void aClockInAColumnOfItsOwnMustBeWhole() throws Rejected {
        TimeColumn two = new TimeColumn(List.of("date", "clock"), new CallTimes(ZoneId.of("UTC"), null, true));
        assertThat(two.read(List.of(20260304, 150607)) / 60_000).isEqualTo(MINUTE);
        for (int clock : List.of(30, 1530, 90530)) {
            assertThatThrownBy(() -> two.read(List.of(20260304, clock))).hasMessageContaining("leading zeros");
        }
        assertThatThrownBy(() -> two.read(List.of(20260304, ""))).hasMessageContaining("missing");
    }

    @Test
    void aClockOfSixDigitsGoesWithAnyDate() throws Rejected {
        TimeColumn two = new TimeColumn(List.of("date", "clock"), new CallTimes(ZoneId.of("UTC"), null, true));
        for (String date : List.of("2026-03-04", "4.3.2026", "Mar 4, 2026")) {
            assertThat(two.read(List.of(date, "150607")) / 60_000).isEqualTo(MINUTE);
        }
    }

    @Test
    void centralEuropeanTimeHasOtherNames() throws Rejected {
        for (String time : List.of("03-04 16:06 MEZ", "03-04 16:06 MET", "07-04 17:06 MESZ", "07-04 17:06 MEST")) {
            assertThat(Instant.ofEpochMilli(UNTOLD.read("2026-" + time)))
                    .asString()
                    .endsWith("04T15:06:00Z");
        }
    }

    @Test
    void aZonesNameOutOfItsSeasonHasTwoReadings() throws Rejected {
        for (String time : List.of("2026-07-08 16:05 CET", "2026-07-08 16:05 EST", "2026-01-08 16:05 CEST")) {
            assertThatThrownBy(() -> UNTOLD.read(time)).hasMessageContaining("another season");
            assertThatThrownBy(() -> IN_OSLO.read(time)).hasMessageContaining("another season");
        }
        for (String zone : List.of("Africa/Algiers", "+01:00")) {
            assertThat(new CallTimes(ZoneId.of(zone), null, false).read("2026-07-08 16:05 CET"))
                    .isEqualTo(Instant.parse("2026-07-08T15:05:00Z").toEpochMilli());
        }
    }

    @Test
    void aBackfillKeepsTheCallsOfADoubledHourIfBothReadingsAreOfOneDay() throws Rejected {
        assertThat(new CallTimes(ZoneId.of("Europe/Oslo"), null, true).read("2025-10-26 02:30"))
                .isEqualTo(Instant.parse("2025-10-26T00:30:00Z").toEpochMilli());
    }

    @Test
    void aBackfillTakesWholeDays() throws Rejected {
        assertThat(new CallTimes(ZoneId.of("Asia/Singapore"), null, true).read("3/24/2026"))
                .isEqualTo(Instant.parse("2026-03-24T00:00:00Z").toEpochMilli());
    }

    @Test
    void shuffledCallsAreAllSentWithTheirMinutesAndAVeryOldOneStillHasADate() {
        Random random = new Random(1);
        record Call(long callee, long minute) {}
        List<Call> made = new ArrayList<>();
        List<Call> sent = new ArrayList<>();
        CallsByMinute calls =
                new CallsByMinute(800, MINUTE * 60_000, minute -> (_, callee) -> sent.add(new Call(callee, minute)));
        for (int call = 0; call < 3_000; call++) {
            long callee = random.nextLong(3, 300);
            long minute = (MINUTE - random.nextInt(200)) * 60_000;
            made.add(new Call(callee, minute));
            calls.at(minute + random.nextInt(60_000)).add(1, callee);
        }
        calls.at((MINUTE - 400 * 1_440) * 60_000).add(1, 2);
        calls.send();

        Call old = sent.stream().filter(call -> call.callee == 2).findFirst().orElseThrow();
        made.add(old);
        assertThat(old.minute).isBetween(60_000L, (MINUTE - 91 * 1_440) * 60_000);
        assertThat(sent).containsExactlyInAnyOrderElementsOf(made);
    }
}
