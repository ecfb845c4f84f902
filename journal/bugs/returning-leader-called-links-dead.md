# A returning site leader calls every link dead

This is still open. When a site's first node has restarted, its healthy neighbour refuses batches with `no_second_site` for about half a second. Nothing is lost, and our clients send again.

**Found by** [plain HTTP callers in a rolling restart](../rolling-restarts.md), at three of the four returns of a first node that were watched.

**Cause.** The first node leads its site from its first round of gossip. It has heard nobody by then, so its summary says that all links and neighbours are dead. That replaces the true summary of the neighbour that led until then.

**Fix, not merged.** In [quiet-restart.patch](../../experiments/next-format/README.md#a-patch-for-quiet-restarts), a node that has just started sends no summary until all have answered, or have had the time to.

**Test.** `GossipTest.aReturningLeaderCallsNoLinkAndNoNeighbourDead`. The older test of a return checked only that sites stay in reach.
