# One retention command can stop T, and run nodes out of heap

**Found by** a tester, on real processes. With heaps of 512 MB and a hub of 12 million contacts, `tercet retention 10s --yes` stopped T for over 80 s. Both nodes of the duty then ran out of heap, and one did so again after its restart.

**Cause.** `Sweep` makes the timetable of departures from the window alone. A window under an hour has one lap, so all the edges of a hub that are due leave in one epoch, whose changes stay on the heap until it is logged.

**Still open.** Starting the nodes with a larger heap ends it, and no edge is lost. A trial that stretched the timetable by the size of the graph kept the nodes alive, but missed a hub that grows under a short window, and has not been adopted.

**Test.** `UnpacedWorkTest.theEdgesOfAHubExpireInSeveralEpochs` is expected to fail.
