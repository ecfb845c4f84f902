# A site that returned took the lanes of a healthy one

**Found by** tracing the bytes on a link in `ReturningSiteTest`, which failed whenever its course changed. T was up to 6 s old after a heal, and healthy links were reported slow.

**Cause.** A site that was cut off hears from the others one by one. As soon as it had a majority again, it took any site that it had not heard from yet to have been away all that time, and stood in for it.
It fenced that site's lanes, and read their ledgers across the link, outside any share for copies.

Readers of feeds also kept the silences that they had met during the cut. After the heal, a wait of 250 ms could thus reach their limit, and mark the link as slow.

**Fix.** `Assignment` counts a site's absence only while its own site reaches a majority. `SilenceCheck` forgets a silence that ended long ago, or was allowed by a longer limit.

**Test.** `LanesTest.aSiteThatReturnsDoesNotStandInForOneThatItHasNotHeardFromYet`, and `SilenceCheckTest`.

**Cost.** After a majority has formed again, the lanes of a site that is still away are taken over up to 12 s later. T is frozen then anyway.
