package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import dev.tercet.platform.Registry;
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
    void soIsOneThatWasTakenOnlyABeatBeforeTheStop() {
        Lineage newest = beat(COPY, 1, 1);
        assertThat(starters(report(1, 1, newest), report(2, 1, newest), report(3, 2, COPY_THAT_RAN)))
                .as("the voters that start")
                .containsExactly(1L, 2L);
    }

    @Test
    void soIsOneThatLacksOnlyTheLastWrite() {
        Report first = report(1, 1, NEWEST);
        Report second = writtenOn(report(2, 1, NEWEST));
        assertThat(starters(first, second, ranOnFrom(first.zxid() - 1))).containsExactly(1L, 2L);
        // It stays out once the first of them has started.
        assertThat(starters(first.in(State.LEADERLESS), second, ranOnFrom(first.zxid() - 1)))
                .doesNotContain(3L);
    }

    /** The first voter may have an old disk, and the second may have died with a write that was never committed. */
    @Test
    void aVoterThatHasAllThatAMajorityHoldsLeads() {
        Report first = report(1, 1, NEWEST);
        assertThat(starters(first, writtenOn(report(2, 1, NEWEST)), ranOnFrom(first.zxid())))
                .containsExactly(2L, 3L);
        assertThat(starters(first, report(2, 1, beat(NEWEST, 1, 1)), ranOnFrom(first.zxid())))
                .containsExactly(2L, 3L);
    }

    /** The leader was cut off with the two retired voters, and the other two went on without its last write. */
    @Test
    void retiredVotersMakeNoMajority() {
        Report cutOff = report(1, 1, NEWEST);
        Report wentOn = ranOnFrom(cutOff.zxid() - 1);
        assertThat(starters(as(1, cutOff), as(2, wentOn), as(3, wentOn), as(4, cutOff), as(5, cutOff)))
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void theLineageOfFormat7IsRead() {
        byte[] stored = "{\"terms\":[]}".getBytes(UTF_8);
        assertThat(Lineage.of(new Registry.Document(0, stored))).isEqualTo(Lineage.NONE);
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

    /** Voters 4 and 5 are retired. */
    private static Report as(long voter, Report disk) {
        return new Report(
                voter, State.WAITING, disk.epoch(), disk.zxid(), disk.epoch(), 7, List.of(4L, 5L), disk.lineage());
    }

    private static Report writtenOn(Report voter) {
        return new Report(voter.voter(), State.WAITING, 1, voter.zxid() + 1, 1, 7, List.of(), voter.lineage());
    }

    private static Report ranOnFrom(long zxid) {
        return report(3, 2, beat(NEWEST.with(new Lineage.Gap(zxid, 2L << 32)), 2, 100));
    }

    private static Lineage beat(Lineage lineage, long token, int beats) {
        return beats == 0 ? lineage : beat(lineage.next(token), token, beats - 1);
    }
}
