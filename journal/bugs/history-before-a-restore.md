# A restored cluster invented the history before its backup

`/v1/history` gave 56 triangles for stamps at which the graph had none.

**Found by** a tester, on real processes.

**Cause.** Only the last point was compared with the cluster's first stamp, and tallies answer any earlier epoch with their first counts.

**Fix.** Earlier points are left out. The scans for rings, which had relied on them, now assume for themselves that restored edges are old.

**Test.** `RestoreTest.aRestoredClustersHistoryBeginsWithItsBackup`.

**Cost.** A reply may have fewer points than were asked for.
