# T froze while a site's only live node was one that was leaving

**Found by** two testers, on real processes. One of a site's two nodes was being removed, and the other crashed. T froze, and the site refused batches for the 85 s until that returned. The same happened if a site's only node restarted before its successor was up.
And when every site replaced its machine in one change, T froze as soon as the first new one had joined. Nothing was lost.

**Cause.** A leaving node was forbidden to take a lane (`Assignment.canWrite`) or a ledger's copy (`Bookies`). It still gossips, so its site is not away, and no other site takes the lane.

**Fix.** A leaving node is the last choice, and is no longer forbidden. It leads while no staying neighbour can, and it holds the second copy while no other site has a staying node within reach.
Its lane is not called redundant meanwhile, so it is not let go.

A first patch only let it lead. But `Repair` gave up every copy on a leaving node, and so would have copied each ledger from that node to itself without end. Such a copy is now given up only once staying nodes can take it, or its node is down.

**Tests.** `MembersTest.aLeavingNodeLeadsWhileItsNeighbourIsDown` and `leavingNodesHoldTheSecondCopiesUntilTheirSuccessorsAreUp`.
