package dev.tercet.bookkeeper;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides whether a voter may start while there is no leader, although any one voter's disk may be old or empty.
 *
 * <p>A committed write was on a quorum of disks, so it is still on all but one of those: with five voters, on the two
 * most advanced. ZooKeeper elects the most advanced member of a quorum, so the one quorum that could lose the write is
 * that of all the other three. A voter therefore starts only if it is surely not one of those three, or if a voter
 * behind it is waiting. The last of the three to be waiting then has no reason to start, and stays out until there is a
 * leader. This holds even when the voters have heard from different peers.
 *
 * <p>That covers a disk that is old without anybody knowing. A voter that is known to lack the cluster's state, because
 * its disk is empty, damaged or another cluster's, does not start at all. It may have held the last write, so the
 * others count it as silent. But if all have been heard and exactly a quorum is intact, that quorum starts, because it
 * includes the most advanced voter that is left.
 *
 * <p>A voter that is running votes, whatever it holds, and one that is joining holds nothing. So for each of those, one
 * more of the intact voters stays out, and the running voters are still no quorum without the most advanced.
 *
 * <p>Once {@link RetiredVoters} has settled that some voters count for nothing, every write is on a majority of the others.
 * Those that start are a majority of all the seats, so they share two voters with it, and one of those has a good disk.
 * The most advanced report says who is retired: had a site been restored since, a good disk among them would know.
 * That disk may have been set aside by a voter that is joining, so a running, empty voter must know of the retirements too.
 */
public final class ColdStart {
    public enum State {
        WAITING,
        LEADERLESS,
        LED
    }

    /**
     * The epoch and the zxid mean nothing in state LED.
     *
     * @param zxid 0 if the voter has no state that it can use
     * @param cluster the id of the cluster whose folder the voter has, 0 if the folder has never been in one, and
     *     negative if that is not known
     * @param retired the voters of which its state has settled that they count for nothing. A voter that runs
     *     on an empty state gives those that it was told of as it started.
     */
    public record Report(
            long voter,
            State state,
            long epoch,
            long zxid,
            long acceptedEpoch,
            long cluster,
            List<Long> retired,
            Lineage lineage) {
        Report(long voter, State state, long epoch, long zxid, long acceptedEpoch, long cluster, List<Long> retired) {
            this(voter, state, epoch, zxid, acceptedEpoch, cluster, retired, Lineage.NONE);
        }

        public Report(long voter, State state, long epoch, long zxid, long acceptedEpoch, long cluster) {
            this(voter, state, epoch, zxid, acceptedEpoch, cluster, List.of());
        }

        boolean holdsStateOf(long id) {
            return cluster == id && zxid > 0;
        }

        Report in(State other) {
            return new Report(voter, other, epoch, zxid, acceptedEpoch, cluster, retired, lineage);
        }
    }

    static final Comparator<Report> PROGRESS =
            Comparator.comparingLong(Report::epoch).thenComparingLong(Report::zxid);
    private static final Comparator<Report> RANK = PROGRESS.thenComparingLong(Report::voter);

    private ColdStart() {}

    /** @param others fresh reports from those of the other voters that answered */
    public static boolean mayStart(int voters, Report self, List<Report> others) {
        List<Report> all = Stream.concat(Stream.of(self), others.stream()).toList();
        if (wouldFound(self, others)) {
            return mayStartWithOneOldDisk(voters, self, others);
        }
        Optional<Report> newest = newest(self, others);
        if (newest.isPresent() && !newest.get().retired().isEmpty()) {
            return mayStartWithoutTheRetired(voters, self, all, newest.get());
        }
        if (voters == 2) {
            // Both are needed for a quorum, but then every write is on both, and the more advanced is elected.
            return all.stream()
                                    .map(Report::cluster)
                                    .filter(id -> id > 0)
                                    .distinct()
                                    .count()
                            == 1
                    && all.stream().anyMatch(report -> report.cluster() > 0 && report.zxid() > 0)
                    && mayStartWithOneOldDisk(voters, self, others);
        }
        long id = self.cluster();
        List<Report> intact =
                others.stream().filter(other -> other.holdsStateOf(id)).toList();
        if (!self.holdsStateOf(id) || others.stream().anyMatch(other -> other.state() == State.LED)) {
            return false;
        }
        boolean isOnlyQuorum = all.size() == voters && intact.size() + 1 == voters / 2 + 1;
        return (isOnlyQuorum && enoughStayOut(self, others, intact)) || mayStartWithOneOldDisk(voters, self, intact);
    }

    /**
     * For a voter that has stayed out, while those that have started cannot elect a leader, as when one's disk is full. It
     * may vote in any quorum that has one of these, the most advanced, since the leader then has every committed write.
     * Empty if too few have been heard to know who they are.
     */
    static List<Long> guarantors(int voters, Report self, List<Report> others) {
        List<Report> intact = Stream.concat(Stream.of(self), others.stream())
                .filter(report -> report.holdsStateOf(self.cluster()))
                .toList();
        if (!intact.contains(self)
                || intact.size() < enoughToHear(voters)
                || haveALeader(others)
                || !retired(self, others).isEmpty()) {
            return List.of();
        }
        return intact.stream()
                .filter(report -> report.state() == State.LEADERLESS && countAhead(report, intact, PROGRESS) == 0)
                .map(Report::voter)
                .toList();
    }

    /** So many share two voters with every quorum. */
    private static int enoughToHear(int voters) {
        return Math.min(voters, voters - (voters / 2 + 1) + 2);
    }

    /** Whether none of these voters has ever been in a cluster. */
    static boolean wouldFound(Report self, List<Report> others) {
        return self.cluster() == ClusterId.NONE && others.stream().allMatch(other -> other.cluster() == ClusterId.NONE);
    }

    private static boolean enoughStayOut(Report self, List<Report> others, List<Report> intact) {
        long runningEmpty = others.stream()
                .filter(other -> other.state() != State.WAITING && !intact.contains(other))
                .filter(other -> !ClusterId.differ(other.cluster(), self.cluster()))
                .count();
        return countAhead(self, intact, PROGRESS) == 0 || countWaitingBehind(self, intact) >= runningEmpty;
    }

    /** Whether starting could do any good, whatever the disks hold. Beside a leader, a voter catches up instead. */
    static boolean couldFormAQuorum(int voters, Report self, List<Report> others) {
        return others.size() >= (voters - retired(self, others).size()) / 2 && !haveALeader(others);
    }

    static boolean haveALeader(List<Report> voters) {
        return voters.stream().anyMatch(voter -> voter.state() == State.LED);
    }

    /** The voters with which this one must not form a quorum until it has caught up. Its own disk may not know of them. */
    static List<Long> retired(Report self, List<Report> others) {
        return newest(self, others).map(Report::retired).orElse(List.of());
    }

    private static Optional<Report> newest(Report self, List<Report> others) {
        return Stream.concat(Stream.of(self), others.stream())
                .filter(report -> report.cluster() > 0 && report.zxid() > 0)
                .filter(report -> !ClusterId.differ(report.cluster(), self.cluster()))
                .max(PROGRESS);
    }

    private static boolean mayStartWithoutTheRetired(int voters, Report self, List<Report> all, Report newest) {
        int quorum = voters / 2 + 1;
        List<Report> remaining = all.stream()
                .filter(report -> !newest.retired().contains(report.voter()))
                .filter(report -> !ClusterId.differ(report.cluster(), newest.cluster()))
                .filter(report -> report.state() != State.LEADERLESS
                        || report.zxid() > 0
                        || report.retired().containsAll(newest.retired()))
                .toList();
        if (newest.retired().contains(self.voter())
                || remaining.stream().anyMatch(report -> report.state() == State.LED)) {
            return false;
        }
        long intact = remaining.stream()
                .filter(report -> report.holdsStateOf(newest.cluster()))
                .count();
        // If only a quorum remains, even an empty one is needed. Every write is on a majority of them.
        return voters - newest.retired().size() == quorum
                ? remaining.size() == quorum && intact > (quorum - 1) / 2
                : intact >= quorum && self.holdsStateOf(newest.cluster());
    }

    /** The highest epoch that a voter of this one's cluster has promised to follow. An old disk may have forgotten it. */
    static long highestPromise(Report self, List<Report> others) {
        return others.stream()
                .filter(other -> other.cluster() == self.cluster() || self.cluster() <= 0)
                .mapToLong(Report::acceptedEpoch)
                .max()
                .orElse(0);
    }

    private static boolean mayStartWithOneOldDisk(int voters, Report self, List<Report> others) {
        int quorum = voters / 2 + 1;
        int silent = voters - 1 - others.size();
        if (others.size() + 1 < enoughToHear(voters) || others.stream().anyMatch(other -> other.state() == State.LED)) {
            return false;
        }
        // With an even number, any two quorums share two voters, and one of those has a good disk.
        if (voters == 1 || voters % 2 == 0) {
            return true;
        }
        if (countAhead(self, others, PROGRESS) + silent < quorum - 1) {
            return true;
        }
        boolean anotherStaysOut = countWaitingBehind(self, others) > 0;
        // Only the leading quorum starts, so that a second bad disk usually does no harm either.
        return anotherStaysOut && countAhead(self, others, RANK) < quorum;
    }

    private static long countWaitingBehind(Report self, List<Report> others) {
        return others.stream()
                .filter(other -> other.state() == State.WAITING && RANK.compare(other, self) < 0)
                .count();
    }

    private static long countAhead(Report self, List<Report> others, Comparator<Report> order) {
        return others.stream().filter(other -> order.compare(other, self) > 0).count();
    }
}
