# A question about large rings was never answered, and could stall a node's links

**Found by** a developer, on real processes, and by a reviewer, by reading. After a group of 700 had formed in each of three regions, every question about rings got `too_costly`, even that of a single analyst.
The reviewer saw that the lists of edges for such a question could hold up a node's other traffic. That was not seen on real processes.

**Cause.** The search took a step for each of the 171 million triangles, and ran out of time. And each edge travelled as two objects, which one node encoded within the turn, and the other decoded on the thread that carries its ledger writes and gossip.

**Fix.** The search skips the triangles whose edges it has seen, 64 at a time. From format 10 on, the edges travel as one array of bytes, which is packed and unpacked outside the turn.

**What remains.** With twenty analysts, each with a window of their own, and three nodes on four cores, 11 of 163 questions were answered in one run, where none had been. The others were refused. Groups of 1,400 were still refused there.

**Tests.** `DenseGroupsTest.aLargeRingIsNotSearchedOneTriangleAtATime` and `PackedEdgeListBytesTest`.
