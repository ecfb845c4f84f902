# Twenty batches of 1,000 records can make T 27 to 46 s old

**Found by** a tester, on real processes. 200 subscribers with 30,000 common contacts called one another. Another site then had no acknowledgement for up to 44 s.

**Cause.** Admission counts records, and not work. `CostLimit` weighs only large batches, and each by itself.

**Still open.** A trial that weighed every batch kept T under 10 s old. But it needs a look-up for each batch, and it seemed to refuse some batches for good, so it has not been adopted.

**Test.** `UnweighedBatchesTest.smallBatchesAmongHubsLeaveTFresh` is expected to fail.
