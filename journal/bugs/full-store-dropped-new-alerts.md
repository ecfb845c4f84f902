# A full store dropped every new alert, and kept old ones that nobody had touched

With one touched alert on each page of a full store, a new ring of 30 raised nothing. So 4,000 touched alerts could pin a store of 128,000.

**Found by** a tester, on the simulated runtime.

**Cause.** The store was bounded by its pages, and dropped only whole pages that no analyst had touched.

**Fix.** It is bounded by its alerts, and drops the oldest untouched one. That alert's page is merged with a neighbour if the two fit into one, so there are at most about twice as many pages as before.
An alert that was taken and handed back now counts as touched.

**Test.** `AlertsTest.aFullStoreDropsOldUntouchedAlertsFromAmongTouchedOnes` in `engine`.

**Cost.** In a full store each new alert rewrites up to two more pages, and the registry's list of pages can take 260 kB in place of 130 kB.
