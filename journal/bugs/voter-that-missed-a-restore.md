# A voter that missed a site's restore keeps a bare majority without a quorum

With five sites, one voter was cut off while a retired site was restored. Two other voters went down before it had caught up.
The three that were left, the restored one among them, were intact and connected, but answered `no_quorum` until the test gave up after 78 s. Restarting the voter did not help.

**Found by** a tester, on real processes. It probably came with the fix for [a restart after a retirement](restart-after-a-retirement.md).

**Cause.** The voter's copy of the registry still says that the restored voter counts for nothing, and `RemainingMajority` applies that to every set that holds its own vote.
The other two count its vote and elect a leader, but it counts only two votes and never follows. It would follow a leader that three others had chosen, so one more voter must come back.

**Still open.** No fix has been tried: it was found too late for a change to the elections to be tested.
A voter that has looked for a leader for some seconds could follow one that is already leading, since the leader applies the newest list itself.

**Test.** `RemainingMajorityTest.aVoterThatMissedARestoreJoinsABareMajority`, which is expected to fail. It shows only the stale voter's count, so a fix elsewhere in the election needs a test with running voters instead.
