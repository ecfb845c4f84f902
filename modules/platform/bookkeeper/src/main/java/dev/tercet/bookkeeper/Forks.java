package dev.tercet.bookkeeper;

import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.bookkeeper.ColdStart.State;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Finds voters whose disks hold different pasts, as when an old copy of the registry has been started and has run.
 * ZooKeeper would elect the one with the newer epoch, and overwrite the others.
 *
 * <p>In one past, the more advanced of two voters has every write that the other has seen committed, or shares with a
 * majority. If it does not, by their {@link Lineage}, the two have <i>forked</i>. A voter that has forked from a majority
 * counts as empty. While any other fork is left, nobody starts.
 *
 * @param all the reports that one voter has, its own included
 */
record Forks(int voters, List<Report> all) {
    /** The report as {@link ColdStart} must take it. */
    Report judged(Report report) {
        return isOutvoted(report)
                ? new Report(report.voter(), report.state(), 0, 0, report.acceptedEpoch(), report.cluster())
                : report;
    }

    boolean holdBack(Report self) {
        List<Report> counted =
                all.stream().filter(report -> !isOutvoted(report)).toList();
        return isOutvoted(self)
                || counted.stream().anyMatch(one -> counted.stream().anyMatch(other -> wouldOverwrite(one, other)));
    }

    List<Report> forkedFrom(Report one) {
        return all.stream()
                .filter(other -> wouldOverwrite(one, other) || wouldOverwrite(other, one))
                .toList();
    }

    /** One that is running cannot be kept out of the election. */
    private boolean isOutvoted(Report report) {
        return report.state() == State.WAITING
                && forkedFrom(report).stream()
                                .filter(other -> !other.retired().contains(other.voter()))
                                .count()
                        > voters / 2;
    }

    private boolean wouldOverwrite(Report one, Report other) {
        if (one.state() == State.LED
                || other.state() == State.LED
                || !one.holdsStateOf(other.cluster())
                || !other.holdsStateOf(one.cluster())) {
            return false;
        }
        // What a running voter reports may lag its epoch, but not its zxid.
        boolean isAhead =
                one.state() == State.WAITING ? ColdStart.PROGRESS.compare(one, other) >= 0 : one.zxid() >= other.zxid();
        return isAhead
                && (one.lineage().hasForgotten(other.lineage())
                        || all.stream()
                                .anyMatch(held -> holds(other, held) && isOnAMajority(held) && lacks(one, held)));
    }

    /** Then every later leader of the same past has it, whether or not anybody saw it committed. Retired voters prove nothing. */
    private boolean isOnAMajority(Report held) {
        return all.stream()
                        .filter(voter -> holds(voter, held) && !held.retired().contains(voter.voter()))
                        .count()
                > (voters - held.retired().size()) / 2;
    }

    /** Whether the voter has all of the other's writes, from the same leader. */
    private static boolean holds(Report voter, Report held) {
        return voter.state() != State.LED
                && held.state() != State.LED
                && held.holdsStateOf(voter.cluster())
                && voter.epoch() == held.epoch()
                && voter.zxid() >= held.zxid()
                && !lacks(voter, held);
    }

    /** Whether the voter surely lacks the other's last write or beat. An epoch's first zxid stands for no write. */
    static boolean lacks(Report voter, Report held) {
        return voter.lineage().lacksTheLastBeatOf(held.lineage())
                || (ZxidUtils.getCounterFromZxid(held.zxid()) > 0
                        && (voter.zxid() < held.zxid() || voter.lineage().skips(held.zxid())));
    }
}
