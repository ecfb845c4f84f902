# A returning site leader calls every link dead

When a site's first node has restarted, its healthy neighbour refuses batches with `no_second_site` for about half a second. Nothing is lost, and our clients send again.

**Found by** [plain HTTP callers in a rolling restart](../rolling-restarts.md), at three of the four returns of a first node that were watched.

**Cause.** The first node leads its site from its first round of gossip. It has heard nobody by then, so its summary says that all links and neighbours are dead. That replaces the true summary of the neighbour that led until then.

**Fix.** A node that has just started sends no summary until all have answered, or have had the time to (`Gossip.isInformed`).
The change was once held back because `HandoverTest.aSlowMachineIsNamedAndRelievedUntilItHasRecovered` failed with it. That test passes with today's code, unchanged, and the cause of the earlier failure was not found.

**Test.** `GossipTest.aReturningLeaderCallsNoLinkAndNoNeighbourDead`. The older test of a return checked only that sites stay in reach.
