# One edge between two hubs can outgrow the heap

**This bug is open.**

**Found by** a developer, on real processes, while [bounding the heap](../bounded-heap.md). An edge credits every common contact of its ends. With a heap of 512 MB, 16 million of them in one part were counted, but some larger number ends both sites of the duty until they get larger heaps.

**Cause.** The credits are packed to a few bytes for each subscriber, but an epoch's credits are one item of a feed, and one entry of a tally's log. Leader, followers and tallies each hold that whole.

**What was tried.** Bounding the table of credits, and sharing the copies that readers made, raised the limit from under 8 million to over 16 million.
With a heap of 256 MB, which is near the least for one part and one node a site, real processes counted an edge with 6 million common contacts.

**A fix to try.** Split an epoch's credits by the tally's shards into items of a fixed size, which wait on disk, and let a tally log an epoch in several entries. That changes the feed, the credit files and the tally's log, and was not built.
Refusing the edge is no cure, since a lane does not know the rows.

**Test.** `TwoHubsTest.theHeapThatOneEdgeTakesDoesNotGrowWithItsCommonContacts` shows the growth on small rows.
