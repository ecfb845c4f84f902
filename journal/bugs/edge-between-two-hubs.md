# One edge between two hubs could outgrow the heap

**Found by** a developer, on real processes, while [bounding the heap](../bounded-heap.md). An edge credits every common contact of its ends. With a heap of 512 MB, 16 million of them in one part were counted, but some larger number ended both sites of the duty until they got larger heaps.

**Cause.** The credits are packed to a few bytes for each subscriber, but an epoch's credits were one item of a feed, and one entry of a tally's log. Leader, followers and tallies each held that whole.

**What was tried first.** Bounding the table of credits, and sharing the copies that readers made, raised the limit from under 8 million to over 16 million. Refusing the edge is no cure, since a lane does not know the rows.

**Fix.** From format 11 on, such credits go [in bulk](../credits-in-bulk.md): in a file, beside the feed, and a piece at a time.

**Test.** `TwoHubsTest`, `BulkFilesTest`, and `StoreTest.creditsInBulkMakeTheSameEntries`.
