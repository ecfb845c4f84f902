package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.tuning.AdmissionTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One lane's {@link BacklogLimit}, against a model of distant sites that have time to spare, but often pause. */
class PausedWatermarkTest {
    private static final AdmissionTuning TUNING = Tuning.SHIPPED.admission();
    private static final int BATCH_RECORDS = 10_000;
    private static final long BATCH_MILLIS = 25;
    private static final long WAY_MILLIS = 800;
    private static final int MOST_PAUSE_MILLIS = 2_500;
    private static final long WARM_MILLIS = 40_000;

    @ParameterizedTest
    @CsvSource({"250, 100, 5", "500, 150, 5", "250, 30, 12", "500, 200, 6"})
    void theLimitAddsLittleToTheDelayOfRecords(long epochMillis, long fixedMillis, long batchMillis) {
        Sites sites = new Sites(epochMillis, fixedMillis, batchMillis);

        Delays limited = sites.delays(true);

        assertThat(limited.p99).isLessThan(sites.delays(false).p99 + 400);
        assertThat(limited.ackP99).isLessThan(1_500);
    }

    @Test
    void aNewLeaderKeepsItsRoomUntilTHasPassedSomeOfItsRecords() {
        BacklogLimit limit = new BacklogLimit(TUNING, 100 * BATCH_RECORDS, 0);
        limit.add(0, 250, 50 * BATCH_RECORDS);

        LongStream.rangeClosed(1, 60).forEach(step -> limit.observe(100 * step, 0, 1, 100 * step, true));

        assertThat(limit.hasRoom(6_000)).isTrue();
    }

    private record Delays(long p99, long ackP99) {}

    /** An epoch takes a fixed time, and some more for each batch. */
    private record Sites(long epochMillis, long fixedMillis, long batchMillis) {
        Delays delays(boolean isLimited) {
            Random random = new Random(1);
            BacklogLimit limit = new BacklogLimit(TUNING, 0, 0);
            Deque<Long> queue = new ArrayDeque<>();
            NavigableMap<Long, List<Long>> arrivalsByStamp = new TreeMap<>();
            List<Long> delays = new ArrayList<>();
            List<Long> acks = new ArrayList<>();
            long watermark = -1_000;
            long movedMillis = 0;
            long workedMillis = 0;
            long pausedUntilMillis = 0;
            for (long now = 0; now < 2_000_000; now++) {
                if (now > WARM_MILLIS && now > pausedUntilMillis + 1_000 && random.nextInt(8_000) == 0) {
                    pausedUntilMillis = now + random.nextInt(MOST_PAUSE_MILLIS);
                }
                List<Long> next = arrivalsByStamp.getOrDefault(watermark + epochMillis, List.of());
                if (now >= Math.max(pausedUntilMillis, watermark + epochMillis + WAY_MILLIS)
                        && ++workedMillis > fixedMillis + batchMillis * next.size()) {
                    for (long arrival : now > WARM_MILLIS ? next : List.<Long>of()) {
                        delays.add(now - arrival);
                    }
                    watermark += epochMillis;
                    movedMillis = now;
                    workedMillis = 0;
                }
                if (now % 100 == 0) {
                    long overdue = limit.isPaced(now) ? 0 : Math.max(0, now - movedMillis - TUNING.usualStillMillis);
                    limit.observe(now, watermark, 1, overdue, !queue.isEmpty());
                }
                if (now % BATCH_MILLIS == 0) {
                    queue.add(now);
                }
                while (!queue.isEmpty() && (!isLimited || limit.hasRoom(now))) {
                    long stamp = Math.ceilDiv(now, epochMillis) * epochMillis;
                    limit.add(now, stamp, BATCH_RECORDS);
                    acks.add(now > WARM_MILLIS ? now - queue.getFirst() : 0);
                    arrivalsByStamp
                            .computeIfAbsent(stamp, _ -> new ArrayList<>())
                            .add(queue.remove());
                }
            }
            Collections.sort(delays);
            Collections.sort(acks);
            return new Delays(delays.get(delays.size() * 99 / 100), acks.get(acks.size() * 99 / 100));
        }
    }
}
