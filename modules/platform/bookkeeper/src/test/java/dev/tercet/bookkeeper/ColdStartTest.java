package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every arrangement of disks, of voters that are running already, and of who hears whom. */
class ColdStartTest {
    private static final int POSITIONS = 4;
    private static final long CLUSTER = 7;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void noQuorumFormsWithoutTheLastCommittedWrite(int voters) {
        int quorum = voters / 2 + 1;
        forEachCluster(voters, reports -> {
            // One disk may have lost the write, so it can be as high as this.
            long committed = reports.stream().mapToLong(Report::zxid).sorted().toArray()[voters - quorum + 1];
            List<Report> lacking =
                    reports.stream().filter(voter -> voter.zxid() < committed).toList();
            if (lacking.stream().allMatch(voter -> voter.state() == State.LEADERLESS)) {
                return; // the voter with the bad disk is one of them, and has not started
            }
            startAll(
                    reports,
                    self -> IntStream.range(0, 1 << voters)
                            .anyMatch(heard -> ColdStart.mayStart(voters, self, others(reports, self, heard))));
            assertThat(reports.stream().filter(voter -> voter.zxid() < committed && voter.state() != State.WAITING))
                    .hasSizeLessThan(quorum);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aQuorumStartsOnceEnoughVotersHearEachOther(int voters) {
        int quorum = voters / 2 + 1;
        for (int present = Math.min(voters, voters - quorum + 2); present <= voters; present++) {
            forEachCluster(present, reports -> {
                startAll(reports, self -> ColdStart.mayStart(voters, self, others(reports, self, -1)));
                assertThat(reports.stream().filter(voter -> voter.state() != State.WAITING))
                        .hasSizeGreaterThanOrEqualTo(quorum);
            });
        }
    }

    @Test
    void nobodyStartsColdBesideALeader() {
        Report self = new Report(1, State.WAITING, 9, 9, 9, CLUSTER);
        Report behind = new Report(2, State.WAITING, 1, 1, 1, CLUSTER);
        assertThat(ColdStart.mayStart(3, self, List.of(behind, new Report(3, State.LEADERLESS, 1, 1, 1, CLUSTER))))
                .isTrue();
        assertThat(ColdStart.mayStart(3, self, List.of(behind, new Report(3, State.LED, 1, 1, 1, CLUSTER))))
                .isFalse();
    }

    /** Each voter is intact, empty, damaged or another cluster's. The foreign ones are far ahead. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void onlyAQuorumOfIntactVotersOfOneClusterStarts(int voters) {
        for (int code = 0; code < 1 << (2 * voters); code++) {
            List<Report> reports = new ArrayList<>();
            for (int voter = 0; voter < voters; voter++) {
                reports.add(
                        switch ((code >> (2 * voter)) & 3) {
                            case 0 -> report(voter, false, 1 + voter % 2);
                            case 1 -> new Report(voter, State.WAITING, 0, 0, 0, ClusterId.NONE);
                            case 2 -> new Report(voter, State.WAITING, 0, 0, 0, CLUSTER);
                            default -> new Report(voter, State.WAITING, 99, 99, 99, CLUSTER + 1);
                        });
            }
            boolean isNew = reports.stream().allMatch(voter -> voter.cluster() == ClusterId.NONE);
            List<Report> started = reports.stream()
                    .filter(self -> ColdStart.mayStart(voters, self, others(reports, self, -1)))
                    .toList();
            List<Report> majority = LongStream.of(CLUSTER, CLUSTER + 1)
                    .mapToObj(id -> reports.stream()
                            .filter(voter -> voter.cluster() == id && voter.zxid() > 0)
                            .toList())
                    .filter(intact -> intact.size() > voters / 2)
                    .findAny()
                    .orElse(isNew ? reports : List.of());
            assertThat(majority.containsAll(started)).as("%s", reports).isTrue();
            assertThat(started.size() > voters / 2).as("%s", reports).isEqualTo(!majority.isEmpty());
        }
    }

    /** The empty voter may have held the write, so that only one voter still does. */
    @Test
    void ofFiveVotersAnEmptyOneAndAnOldOneTogetherLoseNothing() {
        Report empty = new Report(4, State.WAITING, 0, 0, 0, ClusterId.NONE);
        forEachCluster(4, reports -> {
            long committed = reports.stream().mapToLong(Report::zxid).max().orElseThrow();
            if (reports.stream().noneMatch(voter -> voter.zxid() < committed && voter.state() == State.WAITING)) {
                return; // The voter with the old disk lacks the write, and has not started.
            }
            reports.add(empty);
            startAll(
                    reports,
                    self -> IntStream.range(0, 1 << 5)
                            .anyMatch(heard -> ColdStart.mayStart(5, self, others(reports, self, heard))));
            assertThat(reports.stream().filter(voter -> voter.zxid() < committed && voter.state() != State.WAITING))
                    .hasSizeLessThan(3);
        });
    }

    /** A voter that joins runs on an empty state until it reaches the leader. Another may be empty, and wait. */
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "5, 2, 0", "5, 1, 1"})
    void votersThatAreJoiningMakeNoQuorumWithAnOldDisk(int voters, int joining, int waiting) {
        int quorum = voters / 2 + 1;
        forEachCluster(quorum, reports -> {
            long committed = reports.stream().mapToLong(Report::zxid).max().orElseThrow();
            if (reports.stream().noneMatch(voter -> voter.zxid() < committed && voter.state() == State.WAITING)) {
                return; // The voter with the old disk lacks the write, and has not started.
            }
            for (int empty = 0; empty < joining + waiting; empty++) {
                reports.add(report(reports.size(), empty < joining, 0));
            }
            Predicate<Report> lacks = voter -> voter.zxid() < committed && voter.state() != State.WAITING;
            if (reports.stream().filter(lacks).count() >= quorum) {
                return; // They were a quorum before anybody started.
            }
            for (int round = 0; round < voters; round++) {
                startAll(
                        reports,
                        self -> IntStream.range(0, 1 << voters)
                                .anyMatch(heard -> ColdStart.mayStart(voters, self, others(reports, self, heard))));
            }
            assertThat(reports.stream().filter(lacks)).hasSizeLessThan(quorum);
            assertThat(reports.stream().filter(voter -> voter.state() != State.WAITING))
                    .hasSizeGreaterThanOrEqualTo(quorum);
        });
    }

    @Test
    void ofTwoVotersAnEmptyOneStartsButAForeignOneStopsBoth() {
        Report intact = report(1, false, 5);
        Report empty = new Report(2, State.WAITING, 0, 0, 0, ClusterId.NONE);
        Report foreign = new Report(2, State.WAITING, 9, 9, 9, CLUSTER + 1);
        Report damaged = new Report(1, State.WAITING, 0, 0, 0, CLUSTER);
        assertThat(ColdStart.mayStart(2, intact, List.of(empty))).isTrue();
        assertThat(ColdStart.mayStart(2, empty, List.of(intact))).isTrue();
        assertThat(ColdStart.mayStart(2, intact, List.of(foreign))).isFalse();
        assertThat(ColdStart.mayStart(2, foreign, List.of(intact))).isFalse();
        assertThat(ColdStart.mayStart(2, empty, List.of(damaged))).isFalse();
    }

    /** The highest voters are retired, and are down. */
    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "5, 1", "5, 2"})
    void anyQuorumOfTheRemainingVotersStarts(int voters, int retired) {
        List<Long> ids = LongStream.range(voters - retired, voters).boxed().toList();
        int quorum = voters / 2 + 1;
        forEachCluster(quorum, reports -> {
            // Only the most advanced disks need to know.
            long newest = reports.stream().mapToLong(Report::zxid).max().orElseThrow();
            reports.replaceAll(voter -> voter.zxid() == newest ? knowing(voter, ids) : voter);
            for (Report self : reports) {
                List<Report> others = others(reports, self, -1);
                assertThat(ColdStart.mayStart(voters, self, others)).isTrue();
                assertThat(ColdStart.retired(self, others)).isEqualTo(ids);
                assertThat(ColdStart.mayStart(voters, self, others.subList(1, others.size())))
                        .isFalse();
            }
        });
    }

    @Test
    void aRetirementThatOnlyAnOldDiskRemembersAllowsNothing() {
        Report old = knowing(report(0, false, 3), List.of(2L));
        Report sawTheRestoration = report(1, true, 4);
        assertThat(ColdStart.mayStart(3, old, List.of(sawTheRestoration))).isFalse();
    }

    @Test
    void aRetiredVoterIsNoWitnessAndAnEmptyOneStartsOnlyIfItIsNeeded() {
        Report intact = knowing(report(0, false, 5), List.of(2L));
        Report retired = knowing(report(2, false, 5), List.of(2L));
        Report empty = new Report(1, State.WAITING, 0, 0, 0, ClusterId.NONE);
        Report foreign = new Report(1, State.WAITING, 9, 9, 9, CLUSTER + 1);
        assertThat(ColdStart.mayStart(3, intact, List.of(retired))).isFalse();
        assertThat(ColdStart.mayStart(3, retired, List.of(intact, empty))).isFalse();
        assertThat(ColdStart.mayStart(3, intact, List.of(foreign))).isFalse();
        assertThat(ColdStart.mayStart(3, intact, List.of(empty))).isTrue();
        assertThat(ColdStart.mayStart(3, empty, List.of(intact))).isTrue();
        assertThat(ColdStart.mayStart(3, empty, List.of(intact, retired.in(State.LED))))
                .isTrue();
        assertThat(ColdStart.mayStart(5, intact, List.of(empty, report(3, false, 5), retired)))
                .isFalse();
    }

    /** Voters 3 and 4 may have been restored by a write that only the old disk and the joining voter had. */
    @Test
    void aJoiningVoterIsAWitnessOnlyOfTheRetirementsThatItKnows() {
        List<Long> retired = List.of(3L, 4L);
        Report old = knowing(report(0, false, 3), retired);
        Report lagging = knowing(report(1, true, 4), retired);
        Report joining = report(2, true, 0);
        assertThat(ColdStart.mayStart(5, old, List.of(lagging, joining))).isFalse();
        assertThat(ColdStart.mayStart(5, old, List.of(lagging, knowing(joining, List.of(4L)))))
                .isFalse();
        assertThat(ColdStart.mayStart(5, old, List.of(lagging, knowing(joining, retired))))
                .isTrue();
    }

    private static Report knowing(Report voter, List<Long> retired) {
        return new Report(
                voter.voter(), voter.state(), voter.epoch(), voter.zxid(), voter.acceptedEpoch(), CLUSTER, retired);
    }

    /** All decide on the same reports, which is the most that can start, since waiting peers only encourage. */
    private static void startAll(List<Report> reports, Predicate<Report> starts) {
        List<Report> starting = reports.stream().filter(starts).toList();
        reports.replaceAll(voter -> starting.contains(voter) ? report(voter.voter(), true, voter.zxid()) : voter);
    }

    private static List<Report> others(List<Report> reports, Report self, int heard) {
        return reports.stream()
                .filter(other -> other != self && (heard >> other.voter() & 1) == 1)
                .toList();
    }

    private static void forEachCluster(int voters, Consumer<List<Report>> check) {
        for (int code = 0; code < Math.pow(2 * POSITIONS, voters); code++) {
            List<Report> reports = new ArrayList<>();
            for (int voter = 0, rest = code; voter < voters; voter++, rest /= 2 * POSITIONS) {
                reports.add(report(voter, rest % 2 == 1, 2 + rest / 2 % POSITIONS));
            }
            check.accept(reports);
        }
    }

    private static Report report(long voter, boolean running, long zxid) {
        return new Report(voter, running ? State.LEADERLESS : State.WAITING, zxid / 2, zxid, zxid / 2, CLUSTER);
    }
}
