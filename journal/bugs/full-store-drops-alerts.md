# A full store drops alerts before their 90 days

Beyond 128,000 alerts, the oldest one that no analyst has touched goes, even if the webhook has not taken it. If all have been touched, the new one is not kept. `tercet_alerts_dropped_total` counts both.

**Found by** a reviewer, in the manual. It was shown on the simulated runtime, with a store of eight alerts.

**Cause.** One document in the registry lists all pages, and each node holds every alert's summary on its heap, so [the store](../alert-store.md) has a bound.

**Fix.** No alert is dropped any more, and 128,000 is only how many a node holds in memory.

- The outlines of older pages lie in files beside those pages, and go with them (`Outlines`). Each node makes its own, and makes a damaged one again. Of such a page, the heap keeps only a few numbers (`Extent`), by which feeds, scans and most lists know which outlines they need. Those are read a few megabytes at a time.
- The names of a large store's pages go into files of a thousand, and the manifest lists those files (`Shelves`). They are saved, scrubbed and handed over as pages are.

| Not chosen | Why |
|---|---|
| A higher bound | Every node would need 600 MB of heap for a million alerts, and each change would write a megabyte to the registry |
| Stopping the scans while the store is full | That loses the newest rings instead, since the graph's history is short |

**Test.** `AlertsTest.aFullStoreKeepsEveryAlertForItsTime`, `alertsBeyondMemoryAreListedAndAllExpireInTheEnd` and `alertsBeyondMemoryCanBeEditedAndErasedFromAndOutlastALostDisk`. Three real nodes were also restored with 140,000 alerts. The first list took 6.3 s and later ones 0.2 s, a new ring raised its alert, and an erasure reached one of the oldest in 0.8 s.

**Cost.** Only the disk and the 90 days now bound the store, at about 2 kB an alert. In a store beyond memory, an erasure, or a list with a filter that few alerts pass, reads every outline. The backup command holds all alerts on its heap, so a store of millions needs a large one there. Shelves need format 10, and until then the manifest grows. `tercet_alerts_dropped_total` is gone.
