# A search for rings stopped all listings, surges and alerts

Each of 5,000 numbers had called the next twelve. One search for rings then took about a minute, and with Explore open at each site, every other read got a 503.

**Found by** a tester, on real processes.

**Cause.** The whole search ran as one cheap slice of the [read budget](../read-budget.md), which cannot be stopped, and could take the last thread. It also looked through all members for each one that it dropped.

**Fix.** The search is a job of small steps. So it counts as costly, gives way to other reads, and ends at its deadline with `too_costly`. Members are dropped from a sorted set.

**Test.** `DenseGroupsTest.aLongSearchComesInStepsThatEachFitIntoASlice`.

**Cost.** A search that needs over 10 s now fails, where it used to answer late.
