package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GlobalHistoryTest {
    private static final Identity IDENTITY = OneTally.identity("tally", 8);
    private static final long MINUTE = IDENTITY.epochs(60_000);
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private final GlobalHistory history = new GlobalHistory(machine.boot().disk(), IDENTITY);

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void everyEpochIsKeptForADayAndEveryMinuteForEver() {
        long now = OneTally.ORIGIN;
        long[] bytesByDay = new long[3];
        for (int day = 0; day < bytesByDay.length; day++) {
            for (int hour = 0; hour < 24; hour++, now += HOUR) {
                history.add(everyEpoch(now, now + HOUR), IDENTITY.retention(now + HOUR));
            }
            Retention retention = IDENTITY.retention(now);
            history.periods().forEach(period -> history.tidy(period, retention));
            bytesByDay[day] = machine.fileBytes();
        }

        assertThat(bytesByDay[2] - bytesByDay[1]).isEqualTo(24 * 60 * Interval.BYTES);
        long endStamp = IDENTITY.settings().stampOf(now);
        for (long stamp = 120_000; stamp < endStamp; stamp += 9_973) {
            long rounded = IDENTITY.retention(now).roundDown(stamp);
            assertThat(stamp - rounded).isBetween(0L, stamp >= endStamp - 86_400_000 ? 0L : 59_999L);
            long epoch = IDENTITY.settings().epochAt(rounded);
            assertThat(history.at(epoch)).isEqualTo(countsAt(epoch));
        }
    }

    @Test
    void aQuietTimeSpansFiles() {
        Counts counts = new Counts(7, 9);
        history.add(List.of(new Interval(OneTally.ORIGIN, 9 * DAY, counts)), IDENTITY.retention(20 * DAY));
        history.add(everyEpoch(9 * DAY, 9 * DAY + 5), IDENTITY.retention(9 * DAY));

        assertThat(history.at(5 * DAY)).isEqualTo(counts);
        assertThat(history.firstIn(DAY, 2 * DAY)).containsExactly(new Interval(DAY, 2 * DAY, counts));
    }

    @Test
    void aDamagedRecordIsAGapAndIsKeptUntilItHasBeenReplaced() {
        long first = OneTally.ORIGIN;
        Retention retention = IDENTITY.retention(first);
        history.add(everyEpoch(first, first + 9), retention);
        machine.disk().flipBit("tally/history/0", 4 * Interval.BYTES + 20);

        assertThatThrownBy(() -> history.at(first + 4)).hasMessageContaining("lacks epoch");
        for (long epoch : List.of(first, first + 3, first + 5, first + 8)) {
            assertThat(history.at(epoch)).isEqualTo(countsAt(epoch));
        }
        assertThat(history.tidy(0, retention).intervals()).hasSize(8);
        assertThat(machine.disk().read("tally/history/0.damaged")).hasSize(Interval.BYTES);

        history.add(everyEpoch(first + 4, first + 5), retention);
        assertThat(history.tidy(0, retention).intervals()).isEqualTo(everyEpoch(first, first + 9));
    }

    private static List<Interval> everyEpoch(long from, long until) {
        return LongStream.range(from, until)
                .mapToObj(epoch -> new Interval(epoch, epoch + 1, countsAt(epoch)))
                .toList();
    }

    private static Counts countsAt(long epoch) {
        return new Counts(3 * epoch, epoch);
    }
}
