# One slow disk freezes T while a machine is being replaced

**This bug is open.** There are three sites of one node. One machine is being replaced, its successor is not up yet, and one node's syncs take 6 s. T stood still for as long as that lasted, and up to two sites acknowledged nothing. Nothing was lost.

**Found by** a tester, on real processes, who attacked [the stand-in for a slow disk](slow-disk-blamed-on-the-partner.md).

**Cause,** from reading. `Bookies.standIn` takes a site whose only node is leaving for one whose disks are full. And `Bookies.best` uses a leaving partner only if no staying one is up, however that one lags.

**What is left to try.** Count leaving nodes when judging whether a site has room, and rank them after sound partners but before lagging ones. Nothing has been tried yet.

**Test.** `MembersTest.aSlowDiskLeavesTFreshWhileItsMachineIsBeingReplaced`, which is marked `@KnownBug`, shows the first cause.
