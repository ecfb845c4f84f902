package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a shadow site <i>stands by</i>: it takes the home site's results, and leaves its processors, memory and
 * disks to the duties whose home it is. A home leader asks for that while it is {@linkplain DiskLoad disk-bound}, or while
 * copies are {@linkplain CopyCost cheap}. The site computes again as soon as the home site lacks a part, or
 * {@linkplain Relief needs relief}.
 *
 * <p>It also computes one <i>sample</i> epoch now and then, which is checked against the home site's. The samples are fixed
 * by their numbers, so a team needs no agreement: each of its replicas stops its change log just before one, and leads
 * until all have passed it. The credits are copied all the while, so no count waits for a sample.
 */
final class Standby {
    private final @Nullable Relief relief;
    private final Counters counters;
    /** A whole number of steps, so that a sample is not among the epochs that coarse stamps leave empty. */
    private final long samplePeriod;

    private boolean isAsked;
    private boolean isSpared;
    private boolean siteStandsBy;
    private boolean standsBy;
    private boolean samples;
    private long slowest;

    Standby(Platform platform, ClusterState state, Peers peers, Part part) {
        this.counters = platform.counters();
        this.relief = part.index() == 0 ? new Relief(platform, state, peers) : null;
        long step = state.record().settings().stepEpochs();
        this.samplePeriod =
                step * Math.ceilDiv(state.record().epochs(platform.tuning().closing().sampleMillis), step);
    }

    /**
     * To be called several times a second.
     *
     * @param logged this replica's epoch
     * @param isInTeam whether it is one of those here
     * @param hasMemory whether this replica could compute without making any lookup on its node read a page
     * @param here the team that would compute at this site
     * @param atHome the home site's, or nobody if that is this site
     */
    void review(
            long logged,
            boolean isInTeam,
            boolean hasMemory,
            List<From<GraphReport>> here,
            List<From<GraphReport>> atHome) {
        boolean homeAsks =
                atHome.stream().anyMatch(leader -> leader.report().lead().role() == Lead.Role.BOTH_SITES);
        isAsked = homeAsks && !here.isEmpty();
        // A team can only compute as a whole, so its first part decides, and the others do as that does.
        boolean relieves = relief == null
                ? isAsked && here.getFirst().report().lead().leads()
                : relief.isNeeded(isAsked, least(here, GraphReport::credited), atHome, hasMemory);
        isSpared = homeAsks && !relieves;
        siteStandsBy = isAsked && !relieves;
        slowest = least(here, GraphReport::logged);
        standsBy = counted(Counter.GRAPH_STANDBYS, standsBy, siteStandsBy && isInTeam);
        samples = counted(
                Counter.GRAPH_SAMPLES, samples, standsBy && slowest < (logged + 1) / samplePeriod * samplePeriod);
    }

    /** Whether the home site counts for this one, so that T waits for no replica here, even if the team here lacks a part. */
    boolean isSpared() {
        return isSpared;
    }

    /** Whether this replica would lead, if its site did not stand by. */
    boolean standsBy() {
        return standsBy;
    }

    /** Whether the home site's credits are to be copied, even while this replica computes. */
    boolean isAsked() {
        return isAsked;
    }

    boolean samples() {
        return samples;
    }

    boolean copies() {
        return siteStandsBy && !samples;
    }

    /** Every part at this site has logged this epoch. */
    long slowest() {
        return slowest;
    }

    /** How far this replica may copy changes from that epoch on. */
    long lastToCopy(long logged) {
        return standsBy ? (logged / samplePeriod + 1) * samplePeriod - 1 : Long.MAX_VALUE;
    }

    private boolean counted(Counter starts, boolean was, boolean is) {
        if (is && !was) {
            counters.increment(starts);
        }
        return is;
    }

    private static long least(List<From<GraphReport>> team, ToLongFunction<GraphReport> epoch) {
        return team.stream().map(From::report).mapToLong(epoch).min().orElse(0);
    }
}
