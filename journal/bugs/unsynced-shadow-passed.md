# Status was redundant while a replica synced nothing

**Found by** `SlowDiskTest.aReplicaThatIsOnlyInMemoryIsNotACopy`, on the new storage.

**Cause.** A replica counted as on disk if it had synced all that the lanes had dropped. The lanes drop only what two sites have
synced, and a part then had one replica at its shadow site. So when that one's syncs hung, the lanes kept everything, the replica
passed, and nothing named it while the lanes filled up. No record was at risk.

**Fix.** A replica must also have synced to within 15 s of T.
