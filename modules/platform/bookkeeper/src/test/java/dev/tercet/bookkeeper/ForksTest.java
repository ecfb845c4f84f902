package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.fakes.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ForksTest {
    private static final Lineage COPY = beat(Lineage.NONE, 1, 10);
    private static final Lineage NEWEST = beat(COPY, 1, 2);
    private static final Lineage COPY_THAT_RAN = beat(COPY, 2, 100);

    @Test
    void theMajoritysPastWinsWhicheverEpochIsNewer() {
        assertThat(starters(report(1, 1, NEWEST), report(2, 1, NEWEST), report(3, 2, COPY_THAT_RAN)))
                .containsExactly(1L, 2L);
        assertThat(starters(report(1, 1, NEWEST), report(2, 2, COPY_THAT_RAN), report(3, 2, COPY_THAT_RAN)))
                .containsExactly(2L, 3L);
    }

    @Test
    void aCopyThatWasOnlyElectedIsOutvotedToo() {
        assertThat(starters(report(1, 1, NEWEST), report(2, 1, NEWEST), report(3, 2, COPY)))
                .containsExactly(1L, 2L);
    }

    @Test
    @KnownBug(page = "old-copy-that-has-run", failsWith = "the voters that start")
    void soIsOneThatWasTakenOnlyABeatBeforeTheStop() {
        Lineage newest = beat(COPY, 1, 1);
        assertThat(starters(report(1, 1, newest), report(2, 1, newest), report(3, 2, COPY_THAT_RAN)))
                .as("the voters that start")
                .containsExactly(1L, 2L);
    }

    @Test
    void nobodyStartsWithoutAMajorityOrBesideACopyThatIsRunning() {
        assertThat(starters(report(1, 1, NEWEST), report(2, 1, COPY), report(3, 2, COPY_THAT_RAN)))
                .isEmpty();
        Report running = report(3, 2, COPY_THAT_RAN).in(State.LEADERLESS);
        assertThat(starters(report(1, 1, NEWEST), report(2, 1, NEWEST), running))
                .isEmpty();
    }

    /** Each state is a committed one, or has one more beat that was never committed. */
    @Test
    void noStateOfOnePastHasForgottenAnEarlierOne() {
        Random random = new Random(1);
        List<Lineage> earlier = new ArrayList<>();
        Lineage committed = Lineage.NONE;
        for (int step = 0; step < 300; step++) {
            for (Lineage state : List.of(committed, committed.next(-step))) {
                assertThat(earlier).noneMatch(state::hasForgotten);
                earlier.add(state);
            }
            committed = committed.next(random.nextInt(3));
        }
    }

    private static List<Long> starters(Report... reports) {
        Forks forks = new Forks(reports.length, List.of(reports));
        return forks.all().stream()
                .filter(self -> !forks.holdBack(self))
                .filter(self -> ColdStart.mayStart(
                        reports.length,
                        self,
                        forks.all().stream()
                                .filter(other -> !other.equals(self))
                                .map(forks::judged)
                                .toList()))
                .map(Report::voter)
                .toList();
    }

    private static Report report(long voter, long epoch, Lineage lineage) {
        return new Report(
                voter, State.WAITING, epoch, (epoch << 32) + lineage.lastBeat(), epoch, 7, List.of(), lineage);
    }

    private static Lineage beat(Lineage lineage, long token, int beats) {
        return beats == 0 ? lineage : beat(lineage.next(token), token, beats - 1);
    }
}
