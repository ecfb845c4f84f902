# With retired sites, one voter's death stopped the cluster

With four sites of which one was retired, or five of which two were, three voters remained, and the registry needed all of them. While one was down, T stood still, and no default answer was given.

**Found by** a code review, while [a restart after a retirement](restart-after-a-retirement.md) was mended.

**Cause.** A retired site's voter kept its seat, so a quorum was still a majority of all the sites.

**Fix.** Once a retirement is settled, the leader takes the seat away, and a quorum is a majority of the seats that are left (`RetiredVoters`). Two things could then lose a write, and each has its rule:

- Two of three voters and three of five need not share one. So seats go and return one at a time, with a committed write between any two steps.
- A voter with an old disk and one that lags would be a quorum. So a voter that has just started takes part only in a majority of *all* the seats, until it has caught up or [knows its disk to be as it left it](restart-beside-an-absent-voter.md).
  It still follows a leader that the others have chosen without it.

Three remaining voters now behave like a cluster that was founded with three: any two keep it running, and a start of the whole cluster needs all three.
Lanes, which move away from a lost site only in a majority, count the same way, and so does the removal of a voter (`MissingVotersTest`).

**Bugs in the first fix.** An attack on real processes made two quorums. A voter that joined the running two started from nothing, and so did not know who was retired. It elected a leader with the two retired voters, which were running and had not heard the news.
Answers there went back, and the retired sites acknowledged batches that were never counted. A joining voter now reads the list from the quorum that lets it join, and ignores those voters until it has caught up (`RemainingMajorityTest`).

The same attack found two stops. At a cold start, a cut-off leader and the two retired voters passed for [a majority](old-copy-that-has-run.md) that outvoted the true disks; retired voters now count for nothing there either (`ForksTest.retiredVotersMakeNoMajority`).
And an empty voter that started on the operator's word waited for a majority of all the seats; it now takes the retirements from the others' reports (`RetiredVoterTest`).

**Test.** `RetiredVoterTest`, with real voters: `aMajorityOfTheRemainingVotersIsAQuorum` and `theSmallerQuorumLosesNoWriteToAnOldDiskAndEndsWithARestore`. `RetiredVotersTest` tries every order of retirements and restores for three to six voters.
The simulated registry still keeps every seat, so only real voters show this.

**Cost.** With three voters left, a write is on two disks where it was on three. So a start needs two of them intact, where one was enough. The document has one more list (format 8).
