# A joining voter that missed a restore ignored the restored voter

Of five sites, one was retired. A voter restarted while its link to the leader was down, and the site was restored before it had caught up. Then the leader and one more voter died.
The three that were left, the restored one among them, answered `no_quorum` until a dead one was started.

**Found by** a tester, on real processes.

**Cause.** A joining voter [ignores those that were retired as it joined](retired-sites-keep-their-seats.md) until it has caught up. A voter that merely lags [learns of a restore from the others' reports](voter-that-missed-a-restore.md), but only from reports that are newer than its own state.
A joining voter has no state, so it could not tell a report from after the restore from one that was made before the retirement. Believing the latter could make a second quorum.

**Fix.** After the list of retired voters, a joining voter reads [the leader's beats](old-copy-that-has-run.md). A report with a later beat of the same past is newer than that list.
In elections, the voter counts another again if the newest report does not have it as retired, and if that one's own report is newer than the list too (`RemainingMajority`).
The leader of such a quorum knows of every retirement that the joining voter knows of, and goes by its own list for all that it commits.

**Test.** `RemainingMajorityTest.aJoiningVoterCountsOneThatHasBeenRestoredSince`. The two tests after it hold the voter to the retirements that still stand.

**Cost.** Joining takes one more read of the registry.
