# A joining voter that misses a restore ignores the restored voter

**This bug is open.** Of five sites, one was retired. A voter restarted while its link to the leader was down, and the site was restored before it had caught up. Then the leader and one more voter died.
The three that were left, the restored one among them, answered `no_quorum`. Nothing is lost. Start one of the dead voters: the others then have a quorum, and the joining voter follows it.

**Found by** a tester, on real processes.

**Cause.** A joining voter [ignores those that were retired as it joined](retired-sites-keep-their-seats.md) until it has caught up. A voter that merely lags [learns of a restore from the others' reports](voter-that-missed-a-restore.md), but only from reports that are newer than its own state.
A joining voter has no state, so it cannot tell a report from after the restore from one that was made before the retirement. Believing the latter could make a second quorum.

**What a fix needs.** The reports would have to carry the version of the list of retired voters, for the joining voter to compare with the one that it read. That has not been tried.

**Test.** `RemainingMajorityTest.aJoiningVoterCountsOneThatHasBeenRestoredSince`, which is expected to fail.
