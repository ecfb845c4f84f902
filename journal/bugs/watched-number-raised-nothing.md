# A watched number closed thirty triangles and raised nothing

It was linked to both ends of 30 old edges in one batch. The documents said that with a watched member "even a sudden triangle is enough".

**Found by** a trial as a new user, on real processes.

**Cause.** Groups grow only along recent edges, and most of a group's edges must be sudden. Here each triangle had an old edge, and the triangles shared only the watched number.

**Fix.** `WatchedTriangles` is a second rule beside the search. A scan reads all contacts of a watched number that has closed a triangle, and raises an alert if its `threshold` of triangles, by default ten, have closed within the hour.
The scans remember the closing edges, so that the hour is longer than what the graph can date.

**Three more causes**, which a review found later.

| Cause | Fix |
|---|---|
| A scan took at most 200 watched numbers, and those crowded out all other suspects. | Every watched number that has closed a triangle is held against its threshold. Quiet scans save up their rounds of reading for such a burst. The other suspects keep their own 200 places. |
| On a busy network a watched number is not among the 10,000 that closed the most, so its counts at both ends of the window were compared. Departures could cancel its closings. | The tallies undo only the closings on their way back, which gives the number's true surge. |
| A late scan, as after a failover, skipped that comparison. | It no longer does. The cost depends on how often the watched numbers have changed, and not on the network's size. |

Carrying unread numbers over to the next scan was dropped on paper. A failover would lose them, and at the real rate the next scan no longer knows when their edges arrived.

**What is left.** If watched numbers need over 16,384 rows in every scan, the saved rounds run out, and the scans count as cut short. A number that was passed over is looked at again with its next triangle.

**Tests.** In `DetectorTest`: `tenTrianglesOfAWatchedNumberWithinAnHourRaiseAnAlertHoweverOldTheirOtherEdges`, `aWatchedNumberRaisesAnAlertAtItsOwnThresholdThoughThousandsHaveClosedMore`, `soDoHundredsInOneWindow` and `soDoesOneThatIsNotAmongTheTopInALateScan`. `LookupTest` checks the surges of single numbers.

**Cost.** A burst may read half a million rows, which makes the scans late for a while. That was not timed.
