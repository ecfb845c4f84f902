# No erasure was ever reported as gone

On any cluster with real traffic, `purged_through` stayed at 0, and every erasure became overdue.

**Found by** a tester, on real processes.

**Cause.** A node says how old its graphs' oldest file is by the epochs in their names, and takes a name without one for the oldest possible. The note of what counting costs has no epoch in its name. The tests counted too few edges for it to be written.

**Fix.** Files that lie directly in a replica's folder are notes, and are left out. An unknown name in a folder of shards, layers, changes or credits still holds the report back.

**Test.** `PurgeTest.theClusterHasHadRealTraffic`, which also searches every file for the number.
