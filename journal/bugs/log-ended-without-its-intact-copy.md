# A lane's log was ended without its one intact copy

After a loss of power, one of a ledger's three nodes came back with an old disk, and one with an empty disk. The third, its leader, was intact, but started later. Status then said fresh and redundant, with 120 of 240 acknowledged triangles.

**Found by** a tester, on real processes, who attacked [the third copy](death-beside-a-restart.md). No release had this bug.

**Cause.** A takeover did without any third node after 3 s, if two restarted nodes at different sites had answered. But no restarted node can know that its disk is up to date.

**Fix.** The takeover waits for the leader's node and its partner, as it did before there was a third copy. It [now waits for the spare too](two-old-disks-beside-an-absent-spare.md).

**Test.** `ReplicatedLogTest.twoBadDisksAtTwoSitesCannotEndTheLogWhileTheWriterIsAway`.
