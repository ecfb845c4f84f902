# An old copy of a voter that had run beat the newest disks

The voters were put back from copies, and every node [refused to start](t-went-back-with-the-voters.md). The operator then put the newest folders back at two voters of three, and left the copy at the third.
The copy won the election, one of the newest folders was overwritten from it, and the nodes refused again. No wrong answer was given.

**Found by** an attack on that fix, on real processes.

**Cause.** The nodes can ask the registry only once it has a leader. That election gives the copies a newer epoch than the newest disks have, and ZooKeeper goes by the epoch.

**Fix.** The voters compare their pasts before they vote. Every second, the leader adds a beat to a document under a random token (`Lineage`), and each beat proves that the one before it was committed.
A voter that is ahead of another, but lacks a beat that the other has seen committed, has another past (`Forks`). One whose past differs from a majority's counts as empty. If there is no such majority, nobody starts, and the log names the voters and the remedy.
A newest disk that is outvoted by copies is kept too, since its node finds the rollback before it gives up its state.

**Still open** for a copy that was taken less than two beats before the stop. The newest disks then cannot prove that what the copy lacks was committed, so it still wins. Empty such a copy before the newest disks are started.

**Test.** `ColdStartFaultsTest.twoNewestDisksOutvoteAnOldCopyThatHasRun`, with real voters, and `ForksTest`, in which `soIsOneThatWasTakenOnlyABeatBeforeTheStop` is expected to fail.

**Cost.** The registry has one more document, and one more write a second. The voters' reports to each other carry it.
