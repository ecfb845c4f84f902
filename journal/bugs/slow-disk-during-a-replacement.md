# One slow disk freezes T while a machine is being replaced

There are three sites of one node. One machine is being replaced, its successor is not up yet, and one node's syncs take 6 s. T stood still for as long as that lasted, and up to two sites acknowledged nothing. Nothing was lost.

**Found by** a tester, on real processes, who attacked [the stand-in for a slow disk](slow-disk-blamed-on-the-partner.md).

**Cause.** `Bookies.standIn` took a site whose only node is leaving for one whose disks are full. And `Bookies.best` used a leaving partner only if no staying one was up, however that one lagged.

**Fix.** Leaving nodes count when a site's room is judged. As partners and stand-ins they come after sound nodes that stay, but before lagging ones. Copies are moved off a leaving node only once a new ledger would have none.

**Cost.** A node does not leave while it is the only sound place for a copy.

**Test.** `MembersTest.aSlowDiskLeavesTFreshWhileAMachineIsBeingReplaced` slows each of the three disks in turn. All three cases fail without the fix.
