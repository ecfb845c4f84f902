# First calls that are loaded after later ones raise no alert

**This bug is open.** One file has a ring's first calls, within a minute. Another has later calls of the same pairs, hours apart. If that one is loaded first, the dates end up right, but no alert is raised, not even for a watched number.

**Found by** a tester, on real processes.

**Cause.** A scan starts from edges that have just arrived. An earlier call only lowers the date of an edge that is there, which closes no triangle and gives no clue.

**What is left to try.** A lowered date could give a clue. A clue's strength comes from the triangles that its edge closes, so the pass would have to intersect the rows of each such edge, at the cost of a new one. Without that strength, a ring would drown among the millions of dates that such a file lowers. This has not been built.

**Test.** `AlertsTest.firstCallsThatComeAfterLaterOnesRaiseTheirAlert`, which is marked `@KnownBug`.
