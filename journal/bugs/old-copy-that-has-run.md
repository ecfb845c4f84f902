# An old copy of a voter that had run beat the newest disks

The voters were put back from copies, and every node [refused to start](t-went-back-with-the-voters.md). The operator then put the newest folders back at two voters of three, and left the copy at the third.
The copy won the election, one of the newest folders was overwritten from it, and the nodes refused again. No wrong answer was given.

**Found by** an attack on that fix, on real processes.

**Cause.** The nodes can ask the registry only once it has a leader. That election gives the copies a newer epoch than the newest disks have, and ZooKeeper goes by the epoch.

**Fix.** The voters compare their pasts before they vote. Every second, the leader adds a beat to a document under a random token (`Lineage`), and each beat proves that the one before it was committed.
A voter that is ahead of another, but lacks a beat that the other has seen committed, has another past (`Forks`). One whose past differs from a majority's counts as empty. If there is no such majority, nobody starts, and the log names the voters and the remedy. Retired voters count among those of whom a majority is needed, but cannot help to make it.
A newest disk that is outvoted by copies is kept too, since its node finds the rollback before it gives up its state.

That left a copy from the last two beats before the stop, since no later beat proved that what it lacked was committed. Two more rules catch it, down to a single write.
What a majority of the disks holds from one leader is in every later leader's past, so it needs no such proof. And each leader's very first write notes the zxid at which the past before it ended (`LeadingServer`), so a copy that has run shows what it skipped.

A copy that lacks nothing of what a majority holds still wins, as it must. The disks are then exactly those of a cluster in which one voter died with a write that was never committed, and another came back [old](../old-disks.md).
A committed write can be lost that way only if its other holder's newest disk is gone, which is [a rollback that no rule can see](rollback-that-no-running-node-has-seen.md).

**Test.** `ColdStartFaultsTest.twoNewestDisksOutvoteAnOldCopyThatHasRun`, with real voters, `RegistryTest.eachLeaderNotesWhereThePastBeforeItEnded`, and `ForksTest` for copies that lack one beat or one write.

**Cost.** The registry has one more document, and one more write a second. The voters' reports to each other carry it. Each election adds a write, and the notes on skipped zxids are part of format 8.
