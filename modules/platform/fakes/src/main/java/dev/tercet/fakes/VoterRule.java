package dev.tercet.fakes;

import java.util.List;

/** Decides whether a voter that has just started may vote although there is no leader to catch up from. */
public interface VoterRule {
    /**
     * What one voter says about itself.
     *
     * @param waiting whether it is still waiting to be allowed to vote
     * @param writes how many committed writes its disk holds
     * @param cluster positive and different for each world, or 0 if the disk is empty
     */
    record Report(Machine voter, boolean waiting, long epoch, long writes, long cluster) {}

    /** @param others the reports of those other voters that it can reach */
    boolean mayStart(int voters, Report self, List<Report> others);
}
