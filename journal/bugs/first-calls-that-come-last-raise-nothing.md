# First calls that are loaded after later ones can raise no alert

**This bug is fixed in part.** One file has a ring's first calls, within a minute. Another has later calls of the same pairs, hours apart. If that one was loaded first, the dates ended up right, but no alert was raised.

**Found by** a tester, on real processes.

**Cause.** A scan starts from edges that have just arrived. An earlier call only lowers the date of an edge that is there, which closes no triangle and gave no clue.

**Fix.** A live call that lowers a date now gives a clue, if the same row has other first calls within two hours of it (`LoweredDates`). The scan checks whether those contacts are linked, as it does for any clue. Since the triangles are only guessed, such a clue weighs no more than one known triangle.

The first form read every such row, in every epoch. A tester lowered 10,000 dates a second among 1,000 numbers with 4,000 contacts each, and T went from 0.3 s to 10 s old. A pass now reads 64 contacts for each lowered date, and 8,192 more in all.

**Not chosen.** Intersecting the rows of each such edge would make the clue certain. But it would cost as much as a new edge, and need further rounds between the nodes, and so a new format.

**What is left.** A watched number's threshold is still missed, and so is a ring that took many hours. In a large file, so can be one whose members have hundreds of contacts. A tester also lost 3 of 20 quick rings whose members called outsiders in the same minute, since each row gives only one clue. In a file of 400,000 calls, the same tester lost all 20 rings that had formed within 15 minutes, probably because ordinary rows' clues displaced theirs. With 150,000 calls, all 20 rings of one minute were found. The lowered edge may join two contacts of the watched number, and no node that sees it knows the watch-list. Reading all watched numbers again after any lowered date was considered. It would raise old triangles a second time, because nothing says which dates have changed.

**Tests.** `AlertsTest.firstCallsThatComeAfterLaterOnesRaiseTheirAlert` and `unlessTheyAreABackfill`, and `LoweredDatesTest`. `theyAlsoCountTowardsAWatchedNumbersThreshold` and `andTowardsARingThatTookAllDay` are marked `@KnownBug`.

**Cost.** A row in which a live date is lowered is read once more in that pass, within that budget. Other records cost nothing more.
