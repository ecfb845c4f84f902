# A costly batch can escape the sample that should refuse it

One batch of 20,000 records pairs off 40,000 subscribers who have 30,000 contacts each. It is taken for an ordinary batch, and T is over 30 s old while it is counted. Nothing is lost or wrong.

**Found by** a developer, by reasoning, while [designing the limit](../costly-batches.md#what-it-does-not-catch). That page lists the other ways past it. The simulated runtime shows this one, and it was not tried on real processes.

**Cause.** A node asks the tallies about a batch's subscribers only if they recur in its samples. Here none does.

**Still open.** No fix was tried. Asking about every batch would catch this one, but every acknowledgement would then wait for a question across the WAN. The tallies could publish their hubs instead, which takes a new stored list.

**Test.** `UnweighedBatchesTest.aBatchThatPairsOffManyHubsLeavesTFresh` is expected to fail.
