# The console said "No triangle closed" while 2,021 did

Over 1,000 hubs closed two triangles each, and three ordinary numbers closed one. The default table of surges, which leaves hubs out, was empty.

**Found by** a tester, on real processes and in a browser.

**Cause.** The node took the hubs out of the first 1,000 places, and did not say that the rest was missing. The console took an empty list for no closings.

**Fix.** If the first 1,000 places leave too few, the node goes on through the first 10,000, at the same T. If that is still too few, or costs too much, the answer says `cut_short`, and the console shows that.

**Test.** `AlertsTest.surgesLookPastTheHubsOrSayThatTheyWereCutShort` in `http`.

**Cost.** Such a question takes a second ranking, and up to nine more look-ups.
