# "First call" was a later call, or an erased one

**Found by** several testers, on real processes.

| How it showed | Wrong dates |
|---|---|
| Each site loaded its own history, as the manual says | 851 of 6,773 edges between sites |
| A Kafka source read six hours of one ordered partition | Half of the pairs that called twice |
| Java's `Producer` was given calls in order | 2,000 of 24,000 edges |
| A hub was erased, and called old contacts meanwhile | A third to a half of those kept the date of an erased call |

**Cause.** A date was set only when an edge arrived. Batches overtake each other, and sites have no order at all. An edge that a new record spares from an erasure never leaves, so it never arrived again.

**Fix.** From format 10 on, an earlier record lowers the date, and the record that spares an edge replaces it. [The design](../first-calls.md) has the options and the cost.
Dates that were saved too late are corrected by loading those calls again, once the upgrade is finalized.

**Tests.** `ValuesTest.everyEdgeHasTheDateOfItsFirstCallWheneverItsFileWasRewritten` and `anEdgeThatAnErasureSparesHasTheDateOfItsFirstCallSince`, `MovedExportTest.aContactHasItsEarliestCallOfThoseUpToTheWatermark`, and `OldDataTest.anEarlierCallLowersADateOfFormat9OnceTheUpgradeIsFinalized`.

## The judges followed the wrong rule

The simulation's `Recount`, the first of those tests and the testers' own recount all expected the date of an edge's arrival, so no run reported this. Each now expects exactly one date, as before, but by the new rule: the earliest among the edge's records up to the answer's T, since its arrival or since the last erasure that a record has followed.
A record without a date counts only if it is among the first of those.
