# Large batches passed the limit on what an outage lets in

A site was lost, and large batches flooded the others. They took one in each lane every 5 s, however long it took to count. On the simulated runtime T was then over a minute old, a minute after a prompt retirement.

**Found by** a tester, on real processes. The fix was tried only on the simulated runtime.

**Cause.** [The limit for an outage's first seconds](flood-as-an-outage-begins.md) is a rate, which a token bucket keeps. That bucket forgives any debt after 5 s, [so that ingest never stops](ingest-stopped-while-catching-up.md).
A batch that was worth 20 s of the rate thus cost only 5. The batch that a lane had taken just before the outage was known cost nothing.

**Fix.** Each lane has a second bucket, which forgives nothing for a minute. Every batch draws on it, and it is filled again whenever the lane is under its backlog limit.
Its rate is what the lane's share of the leaders can count, going by how busy they were. That is halved, at most twice, while T loses ground.
A batch of over 10,000 records gets in beyond the backlog limit only if this bucket has tokens too. That holds during a failover and while T catches up as well.

**What is left.** During a fault, each lane still takes [one batch of any size](slow-batch-in-every-lane.md). The bucket has no limit on a node that has just started, or in [a cluster that was nearly idle](idle-cluster-flooded-as-an-outage-begins.md), since no speed has been shown.

**Still open.** Because of this fix, a site that gets only large batches can go over 15 s without an acknowledgement, which breaks [promise 41](../promise-checks.md). Send batches of at most 10,000 records to avoid that.
The fix stays, because these refusals are explicit and touch one producer, while the old bug made every answer stale.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAFloodOfLargeBatches` and `itStaysFreshIfTheFloodOfLargeBatchesHasEnded`. `aSiteThatGetsOnlyLargeBatchesGoesOnAcknowledgingInAnOutage` is expected to fail.

**Cost.** During and after a fault, a producer of batches of over 10,000 records can be refused for up to a minute, if the lane has taken more than seems countable. Smaller batches get in as before.
The estimate is low when the load was light.
