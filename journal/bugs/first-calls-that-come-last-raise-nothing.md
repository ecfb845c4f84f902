# First calls that are loaded after later ones can raise no alert

**Symptom.** One file has a ring's first calls, within a minute. Another has later calls of the same pairs, hours apart. If that one was loaded first, the dates ended up right, but no alert was raised.

**Found by** a tester, on real processes.

**Cause.** A scan starts from edges that have just arrived. An earlier call only lowers the date of an edge that is there, which closes no triangle and gave no clue.

**A first fix guessed.** The pass took the other first calls in the same row, within two hours, for the triangles. It missed every threshold, since the lowered edge may join two contacts of the watched number, and every ring that took many hours.
A tester lost 3 of 20 quick rings whose members called outsiders in the same minute, and in a file of 400,000 calls all 20 rings that had formed within 15 minutes. It also ran on T's path: before it had a budget, 10,000 lowered dates a second among numbers with 4,000 contacts took T from 0.3 s to 10 s old.

**Fix.** The change log marks lowered dates, and the scans have their rows intersected, off T's path. [Lowered dates](../lowered-dates.md) has the design.

**A test that could never pass.** The known bug's test of the threshold loaded the watched number's own contacts as a backfill with the present date. Those edges were then the last of each triangle, so no order of loading would have raised an alert. They are now a month old.

**Tests.** In `AlertsTest`, from `firstCallsThatComeAfterLaterOnesRaiseTheirAlert` to `whatIsStillToBeSearchedOutlivesTheScanningNode`.
