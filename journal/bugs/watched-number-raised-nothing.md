# A watched number closed thirty triangles and raised nothing

It was linked to both ends of 30 old edges in one batch. The documents said that with a watched member "even a sudden triangle is enough".

**Found by** a trial as a new user, on real processes.

**Cause.** Groups grow only along recent edges, and most of a group's edges must be sudden. Here each triangle had an old edge, and the triangles shared only the watched number.

**Fix.** `WatchedTriangles` is a second rule beside the search. A scan reads all contacts of a watched number that has closed a triangle, and raises an alert if ten of its triangles have closed within the hour.
The scans remember the closing edges, so that the hour is longer than what the graph can date.

**What remains.** The watched number must be among the 10,000 that closed the most in a window, or its edges must still be datable when it next is. Those memories are not stored, so a failover forgets the part of the hour that the graph cannot date.

**Test.** `DetectorTest.tenTrianglesOfAWatchedNumberWithinAnHourRaiseAnAlertHoweverOldTheirOtherEdges`.
