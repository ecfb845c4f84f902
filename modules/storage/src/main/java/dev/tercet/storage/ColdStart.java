package dev.tercet.storage;

import java.util.Comparator;
import java.util.List;

/**
 * Decides whether a voter may start while there is no leader, although any one voter's disk may be old or empty.
 *
 * <p>A committed write was on a quorum of disks, so it is still on all but one of those: with five voters, on the two
 * most advanced. ZooKeeper elects the most advanced member of a quorum, so the one quorum that could lose the write is
 * that of all the other three. A voter therefore starts only if it is surely not one of those three, or if a voter
 * behind it is waiting. The last of the three to be waiting then has no reason to start, and stays out until there is a
 * leader. This holds even when the voters have heard from different peers.
 */
public final class ColdStart {
    public enum State {
        WAITING,
        LEADERLESS,
        LED
    }

    /** The epoch and the zxid mean nothing in state LED. */
    public record Report(long voter, State state, long epoch, long zxid, long acceptedEpoch) {}

    private static final Comparator<Report> PROGRESS =
            Comparator.comparingLong(Report::epoch).thenComparingLong(Report::zxid);
    private static final Comparator<Report> RANK = PROGRESS.thenComparingLong(Report::voter);

    private ColdStart() {}

    /** @param others fresh reports from those of the other voters that answered */
    public static boolean mayStart(int voters, Report self, List<Report> others) {
        int quorum = voters / 2 + 1;
        int silent = voters - 1 - others.size();
        if (others.size() + 1 < Math.min(voters, voters - quorum + 2)
                || others.stream().anyMatch(other -> other.state() == State.LED)) {
            return false;
        }
        // With an even number, any two quorums share two voters, and one of those has a good disk.
        if (voters == 1 || voters % 2 == 0) {
            return true;
        }
        if (countAhead(self, others, PROGRESS) + silent < quorum - 1) {
            return true;
        }
        boolean anotherStaysOut =
                others.stream().anyMatch(other -> other.state() == State.WAITING && RANK.compare(other, self) < 0);
        // Only the leading quorum starts, so that a second bad disk usually does no harm either.
        return anotherStaysOut && countAhead(self, others, RANK) < quorum;
    }

    private static long countAhead(Report self, List<Report> others, Comparator<Report> order) {
        return others.stream().filter(other -> order.compare(other, self) > 0).count();
    }
}
