package dev.tercet.simulation;

import dev.tercet.bookkeeper.ColdStart;
import dev.tercet.fakes.VoterRule;
import java.util.List;

/** The rule that real voters follow at a cold start, and the operator's part while a site is lost. */
final class ProductVoterRule implements VoterRule {
    private final Cluster cluster;

    ProductVoterRule(Cluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public boolean mayStart(int voters, Report self, List<Report> others) {
        return isVouchedFor(self)
                || ColdStart.mayStart(
                        voters,
                        convert(self),
                        others.stream().map(ProductVoterRule::convert).toList());
    }

    /** Too few voters may be left for the rule, so the operator vouches for their disks, which no act harms meanwhile. */
    private boolean isVouchedFor(Report report) {
        return cluster.liveSites().size() < cluster.sites()
                && cluster.liveSites().contains(report.voter().site());
    }

    private static ColdStart.Report convert(Report report) {
        ColdStart.State state = report.waiting() ? ColdStart.State.WAITING : ColdStart.State.LEADERLESS;
        // A real registry's first write is its cluster's id.
        long zxid = report.cluster() == 0 ? 0 : report.writes() + 1;
        return new ColdStart.Report(
                report.voter().site() + 1, state, report.epoch(), zxid, report.epoch(), report.cluster());
    }
}
