# A voter with a full disk holds up a cold start

All three voters stop, as in a loss of power, and one of the two most advanced has a full disk. All three run again on intact disks, but there is no quorum. Nothing is lost.

**Found by** a tester, on real processes whose writes to the voter's folder were made to fail as on a full disk. The file system was not really full.

**Cause.** A cold start is made by the two most advanced voters, and the third stays out until they have a leader (`ColdStart`). Each of the two first records the highest epoch that any has promised to follow, for which ZooKeeper writes a new file.
On a full disk that fails, and the voter tries again every second.

**Fix.** The third voter cannot simply take its place: it lags, and if the other one's disk were an old copy, those two would lose a committed write. So there are two parts.

- After 3 s without a leader, a voter that has stayed out starts too. Until it has caught up, it counts itself only in a quorum that has one of the most advanced voters (`ColdStart.guarantors`). If none forms, it waits again.
- The full voter may be the only most advanced one. It now needs no free space to be elected: its epochs are written in place, and a new leader can do without its first snapshot. So it passes its writes on before it fails at the first new one.

A reserve of a few megabytes was considered instead. Whatever has filled the disk could take them as soon as they were freed.

**Cost.** Such a start takes several elections. On real processes, with writes that were made to fail as before, the cluster answered after about 15 s. Those runs showed [one more bug](voter-went-on-after-a-failed-write.md). The full voter still counts as one that is down, so there is no quorum if another of three is down or empty.

**Test.** In `ColdStartFaultsTest`, with real voters: `twoVotersStartBesideOneThatCannotWrite`, `theLaggingVoterTakesThePlaceOfOneThatReportsButNeverVotes` and `butNotIfOnlyThatOneHasTheLastWrite`.
