package dev.tercet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.storage.ColdStart.Report;
import dev.tercet.storage.ColdStart.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every arrangement of disks, of voters that are running already, and of who hears whom. */
class ColdStartTest {
    private static final int POSITIONS = 4;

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
        Report self = new Report(1, State.WAITING, 9, 9, 9);
        Report behind = new Report(2, State.WAITING, 1, 1, 1);
        assertThat(ColdStart.mayStart(3, self, List.of(behind, new Report(3, State.LEADERLESS, 1, 1, 1))))
                .isTrue();
        assertThat(ColdStart.mayStart(3, self, List.of(behind, new Report(3, State.LED, 1, 1, 1))))
                .isFalse();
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
                reports.add(report(voter, rest % 2 == 1, rest / 2 % POSITIONS));
            }
            check.accept(reports);
        }
    }

    private static Report report(long voter, boolean running, long zxid) {
        return new Report(voter, running ? State.LEADERLESS : State.WAITING, zxid / 2, zxid, zxid / 2);
    }
}
