# A node trusted its list of voters after a return to the old release

A node tried the new release, and went back. Under the old release, a voter was removed. When all nodes later started with the new release, that node still went by the old voters, and the cluster did not start.

**Found by** a tester, on real processes.

**Cause.** The old release does not keep `node.Roster` up to date, and does not delete it either. No other node had a newer one to correct it with.

**Fix.** A stored roster names the start that wrote it. It is ignored if the node's `witness` file, which both releases keep, has seen a later start.

**Test.** `DiscoveryTest.aDamagedOrOutdatedRosterIsNotBelieved`.
