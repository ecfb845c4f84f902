# Large batches passed the limit on what an outage lets in

A site was lost, and large batches flooded the others. They took one in each lane every 5 s, however long it took to count. On the simulated runtime T was then over a minute old, a minute after a prompt retirement.

**Found by** a tester, on real processes. The fix was tried only on the simulated runtime.

**Cause.** [The limit for an outage's first seconds](flood-as-an-outage-begins.md) is a rate, which a token bucket keeps. That bucket forgives any debt after 5 s, [so that ingest never stops](ingest-stopped-while-catching-up.md).
A batch that was worth 20 s of the rate thus cost only 5. The batch that a lane had taken just before the outage was known cost nothing.

**A first fix** gave each lane a second bucket, which forgave nothing for a minute. It filled at the lane's share of what the leaders could count, though most lanes might be idle. So a site that got only large batches went over 15 s without an acknowledgement, which broke [promise 41](../promise-checks.md).

**Fix.** The lanes' second buckets are gone. The node that keeps [the tickets](slow-batch-in-every-lane.md) has one for the whole cluster. Its rate is what all the leaders can count, going by how busy they were, and at least one batch in 12 s. That is halved, at most twice, while T loses ground.
[A cluster that was nearly idle](idle-cluster-flooded-as-an-outage-begins.md) has shown no speed, and goes by a fixed rate.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAFloodOfLargeBatches`, `itStaysFreshIfTheFloodOfLargeBatchesHasEnded` and `aSiteThatGetsOnlyLargeBatchesGoesOnAcknowledgingInAnOutage`.

**Still open.** If one batch from each site takes over 15 s in all, they cannot all be acknowledged every 15 s and counted too. We refuse them. And while T is late with no site missing, a slow batch waits until the one before it is counted, however long that takes.
Where no speed has been shown, as after a start, every batch of over 100,000 records is taken for slow. `UnweighedBatchesTest.sitesThatGetOnlySlowBatchesAllGoOnAcknowledging` is expected to fail.

**Cost.** The estimate is low when the load was light, so an outage can refuse large batches that could have been counted. Smaller ones get in as before.
