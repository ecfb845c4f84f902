# A voter that had missed a site's restore kept a bare majority without a quorum

With five sites, one voter was cut off while a retired site was restored. Two other voters went down before it had caught up.
The three that were left, the restored one among them, were intact and connected, but answered `no_quorum` until the test gave up after 78 s.

**Found by** a tester, on real processes. It came with the fix for [a restart after a retirement](restart-after-a-retirement.md).

**Cause.** The voter's copy of the registry still said that the restored voter counts for nothing, and `RemainingMajority` applied that to every set that held its own vote.
The other two counted its vote and elected a leader, but it counted only two votes and never followed.

**Fix.** A voter that ignores another, and has been without a leader for 3 s, asks the others for their reports. If the most advanced of them no longer has that voter as retired, it counts it in elections again.
This can lose no write, since a leader still goes by its own list for all that it commits.

**Test.** `RetiredVoterTest.aVoterThatMissedARestoreJoinsABareMajority`, with five real voters.
