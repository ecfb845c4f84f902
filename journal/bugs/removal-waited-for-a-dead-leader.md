# A dead node could not be removed while a lane waited for it

After a loss of power, the machine that had led a lane, or had been its partner, did not come back. The operator removed it. That never ended, and T stayed frozen until a node was started under its name.

**Found by** a code review, and shown on the simulated runtime. It was not seen on real processes.

**Cause.** A removal waits for the lanes to move, and the lane [waited for all three of its nodes](two-old-disks-beside-an-absent-spare.md). Only a spare was given up when it was being removed.

**Fix.** The same rule now holds for each of the three, since a confirmed record is on all of them. A node that is down and being removed counts like one with an empty disk.
It is not given up if the other disks lack the ledger, or what the bookmark names. Status then goes on naming the node. Starting it ends the wait, with nothing lost if its disk is there, and otherwise through `tercet accept-loss`.

**Test.** `LostLaneRecordsTest.soIsTheLeaderOrItsPartner`, and `aRemovalWaitsForTheOnlyGoodDiskAndStatusNamesIt` for both remedies. `norIsOneOldDiskBelievedWhenBothOthersAreRemoved` does the same with two nodes removed.

**Cost.** To remove a dead node gives up its disk, as an empty folder does. If every other copy has lost just the last second too, [that passes unnoticed](every-copy-of-a-lane-is-old.md).
