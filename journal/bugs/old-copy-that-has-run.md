# An old copy of a voter that has run beats the newest disks

The voters were put back from copies, and every node [refused to start](t-went-back-with-the-voters.md). The operator then put the newest folders back at two voters of three, and left the copy at the third.
The copy won the election, one of the newest folders was overwritten from it, and the nodes refused again. No wrong answer was given.

**Found by** an attack on that fix, on real processes.

**Cause.** The nodes can ask the registry only once it has a leader. That election gives the copies a newer epoch than the newest disks have, and ZooKeeper goes by the epoch.

**Still open.** The error and the runbook now say to keep copies of the newest disks, and to empty any voter whose newest disk is gone, which recovers the cluster. They used to advise emptying the nodes that refused.
A fix would compare each node's note with the voters' disks before they vote. That was not tried.

**Test.** `ColdStartFaultsTest.twoNewestDisksOutvoteAnOldCopyThatHasRun`, which is expected to fail.
