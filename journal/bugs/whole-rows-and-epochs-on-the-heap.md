# A hub's edited row, and a neighbour's epochs, were on the heap whole

**Found by** a reviewer, by reading. A tester's three runs did not end a node with the first, and the second was not tried.

**Cause.** A packing or a rewrite read a row's edits into six to eight lists, and a hub's row may have 6 million. Every replica and every replay would have met the same rewrite.
Within a site, an epoch was one message. A stream decodes four messages ahead, and a message of over 256 MB could not be sent at all.

**Fix.** `EditedRows` gives a row in pieces. A packed row's head depends on all of its cells, so a row of several pieces is read twice. The stored bytes are the same.
A feed's server cuts chunks of over 2 MB for its neighbours too. Readers of format 9 already join such pieces.

**Cost.** An epoch of over 2 MB is copied twice more on its way to a neighbour. That was not timed.

From format 10 on, the patch that repairs or copies a log comes in pieces of 32 MB too (`PatchPiece`). They are plain calls, and no stream, so that they can go round through a third site. The other replica reads the epoch again for each.

**Tests.** `PatchPieceTest`, `LayerTest.packingAndRewritingAHubsRowTakesLessHeapThanOneListOfIt` and `aRowOfManyPiecesHoldsTheSameAfterPackingsAndRewrites`, and `FollowerFeedTest.aLargeEpochReachesANeighbourInPieces`.
