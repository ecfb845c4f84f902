# Another cluster's folder was changed before it was refused

A node was started on another cluster's folder, and exited with the words "It was left as it is". But the folder's voter had been stopped while it joined, and its files had been moved and rewritten. Nothing was lost.

**Found by** a test that failed now and then. The test was at first made to wait until that voter had caught up, and a code review pointed out that this hid a bug.

**Cause.** A voter must report what its disk holds before a quorum can say [whose folder it is](foreign-voter-won-the-election.md). To read the disk, it first [took back its earlier state](restart-emptied-a-voter.md), and repaired ZooKeeper's epoch files.

**Fix.** The voter reads its state through hard links in a folder of their own, `voter.view`, which it deletes at once (`StateView`). The repairs are made there. The real files are put in order only once the voter may start.

If that folder cannot be made, as on a full disk, the others may still need the report. An earlier state is then read through symbolic links in `/dev/shm`, and any other where it lies. What a crash left half written may then be repaired, as it would be at the folder's next start in its own cluster.
The note that `trustVoterDisk` has been used lies beside the voter's folder, and any start without that option still clears it.

**Test.** `ColdStartFaultsTest.aForeignFolderIsLeftAsItWasWhereverItsVoterStopped`. The wait is gone from `anotherClustersOrNodesFolderIsRefusedAndLeftAsItWas`.

**Cost.** Each start of a voter makes and deletes a few hard links. On a file system without them, it copies the registry's files.
