# A node halted after a pause, since every site seemed to be away

**Found by** `NodeFaultTest`, on real processes. A node that had been paused halted as it woke, with "task 'lane leadership' broke an invariant". Nothing was lost, but no node may end by itself. The code was older than that run, and the window is a few microseconds wide.

**Cause.** `Assignment.wanted` noted the time at which each site was last heard, and then read the clock again to see how long ago that was. The pause fell between the two readings. Every site, the node's own too, then seemed to have been away for over 12 s, so no site could host a lane. The simulation pauses a node only between turns, and so could not meet it.

**Fix.** One review of the lanes reads the clock once. It costs nothing.

**Held by** `AssignmentTest.aPauseBetweenTwoReadingsOfTheClockMakesNoSiteAway`.
