# A full store drops alerts before their 90 days

Beyond 128,000 alerts, the oldest one that no analyst has touched goes, even if the webhook has not taken it. If all have been touched, the new one is not kept. `tercet_alerts_dropped_total` counts both.

**Found by** a reviewer, in the manual. It was shown on the simulated runtime, with a store of eight alerts.

**Cause.** One document in the registry lists all pages, and each node holds every alert's summary on its heap, so [the store](../alert-store.md) has a bound.

**Still open.** No fix has been built. A higher bound only moves the limit. Stopping the scans while the store is full would lose the newest rings instead, since the graph's history is short. It takes an index on disk, and a list of pages with more than one level.

**Test.** `AlertsTest.aFullStoreKeepsEveryAlertForItsTime` is expected to fail.
