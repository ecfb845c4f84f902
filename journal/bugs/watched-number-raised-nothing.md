# A watched number closed thirty triangles and raised nothing

It was linked to both ends of 30 old edges in one batch. The documents said that with a watched member "even a sudden triangle is enough".

**Found by** a trial as a new user, on real processes.

**Cause.** Groups grow only along recent edges, and most of a group's edges must be sudden. Here each triangle had an old edge, and the triangles shared only the watched number.

**Fix.** `WatchedTriangles` is a second rule beside the search. A scan reads all contacts of a watched number that has closed a triangle, and raises an alert if its `threshold` of triangles, by default ten, have closed within the hour.
The scans remember the closing edges, so that the hour is longer than what the graph can date.

On a busy network a watched number is not among the 10,000 that closed the most, so each scan then compares the counts of all watched numbers as well.

**What is still open.** A scan that is late skips that comparison, and departures in the same window can hide a closing from it. A scan also takes at most 200 watched numbers, which `DetectorTest.soDoHundredsInOneWindow` shows as a `@KnownBug`. Asking the tallies for the watched numbers' own surges, and carrying unread ones over to the next scan, has not been tried.

**Tests.** `DetectorTest.tenTrianglesOfAWatchedNumberWithinAnHourRaiseAnAlertHoweverOldTheirOtherEdges` and `aWatchedNumberRaisesAnAlertAtItsOwnThresholdThoughThousandsHaveClosedMore`.
