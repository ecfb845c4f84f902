package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane is offered ten batches of 100 records a second, T is fresh, and the second site stores at a rate of its own. */
class SecondSitePaceTest {
    private static final long MINUTE_S = 60;

    private final SecondSitePace pace = new SecondSitePace(Tuning.SHIPPED.admission(), 0, 0, 0);

    /** The records of each second that the second site has yet to store. */
    private final Deque<Long> backlog = new ArrayDeque<>();

    private long second;
    private long saved;
    private long refused;
    private long credit;
    private long longestSilenceS;
    private long savedSecond;

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 900})
    void aSiteThatLosesGroundCatchesUpAndKeepsMostOfItsRate(int storedPerS) {
        while (refused == 0) {
            run(1, storedPerS);
        }
        assertThat((long) backlog.size()).isBetween(15 * MINUTE_S, 17 * MINUTE_S);
        long fromSecond = second;
        long savedBefore = saved;
        long work = backlog.stream().mapToLong(Long::longValue).sum();

        while (backlog.size() > MINUTE_S) {
            run(1, storedPerS);
            assertThat(second - fromSecond).isLessThan(4 * work / storedPerS);
        }
        assertThat((double) (saved - savedBefore) / (second - fromSecond))
                .isBetween(0.6 * storedPerS, 0.7 * storedPerS);
        assertThat(longestSilenceS).isLessThanOrEqualTo(5);

        run(2 * MINUTE_S, 2_000);
        refused = 0;
        run(10 * MINUTE_S, 2_000);
        assertThat(refused).isZero();
    }

    @Test
    void alsoIfItStandsStillForMinutesBetweenItsSteps() {
        long mostBehindS = 0;
        for (int step = 0; step < 60; step++) {
            run(2 * MINUTE_S, 0);
            run(MINUTE_S, 1_500);
            mostBehindS = Math.max(mostBehindS, backlog.size());
        }
        assertThat(mostBehindS).isLessThan(40 * MINUTE_S);
    }

    @Test
    void nothingIsRefusedForASiteThatFallsBehindInABusyHour() {
        run(60 * MINUTE_S, 800);
        assertThat(refused).isZero();
    }

    @Test
    void norForOneThatIsAwayForHoursAndThenGainsGround() {
        run(5 * MINUTE_S, 1_000);
        run(240 * MINUTE_S, 0);
        run(240 * MINUTE_S, 1_100);
        assertThat(refused).isZero();
    }

    @Test
    void refusalsEndIfTheSiteStopsAltogether() {
        run(40 * MINUTE_S, 500);
        assertThat(refused).isPositive();
        run(7 * MINUTE_S, 0);
        refused = 0;
        run(10 * MINUTE_S, 0);
        assertThat(refused).isZero();
    }

    private void run(long seconds, int storedPerS) {
        for (long end = second + seconds; second < end; second++) {
            long before = saved;
            for (int batch = 0; batch < 10; batch++) {
                long nowMillis = 1_000 * second + 100L * batch;
                if (Cluster.failureOf(() -> pace.admit(nowMillis, 100)) == null) {
                    saved += 100;
                    longestSilenceS = Math.max(longestSilenceS, second - savedSecond);
                    savedSecond = second;
                } else {
                    refused++;
                }
            }
            backlog.add(saved - before);
            credit += storedPerS;
            while (storedPerS > 0 && !backlog.isEmpty() && backlog.getFirst() <= credit) {
                credit -= backlog.removeFirst();
            }
            credit = backlog.isEmpty() ? 0 : credit;
            long nowMillis = 1_000 * (second + 1);
            pace.observe(nowMillis, nowMillis, nowMillis - 1_000L * backlog.size(), saved);
        }
    }
}
