# A node halted when it called one that had just been removed

**Found by** simulation seed 1028, in a build with [another version string](rewound-behind-the-archive.md) than Maven's.

**Cause.** A replica lists the part's other replicas, and then compares its checksum with each in turn. While it waited for the first,
the second was removed from the cluster. `CrossSiteCalls` looked up that node's site and threw, where its callers expect a reply that
fails. Queries had a guard of their own for this, but the comparison had none, and an exception in its task halts the node.

**Fix.** The guard is now in `CrossSiteCalls`, so it covers every caller. `GossipTest` checks it.
