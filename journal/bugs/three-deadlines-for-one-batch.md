# At a site that was cut off, a batch's reply took 10 s

The documents promise 5 s.

**Found by** a tester, on real processes, with a token that has a quota.

**Cause.** The quota waited 5 s for a quorum, and the look-up for a resend 5 s more. The batch's own deadline began only after both.

**Fix.** One deadline begins when the body has been read. The quota may use half of it, and the look-up or the lane gets what is left.

**Test.** `IngestQuotaTest.aSilentRegistryCostsABatchOnlyPartOfItsTime` and `DeadlineTest.timeThatABatchHasAlreadySpentCountsTowardsItsDeadline`.

**Cost.** A batch whose node has spent its share of the quota is refused if an election takes over 2.5 s, where it used to wait for up to 5 s.
