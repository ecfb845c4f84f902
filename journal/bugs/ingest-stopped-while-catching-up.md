# Ingest stopped while T was catching up

**Found** at full rate on separate machines: a site lost a node while it caught up after an outage, and acknowledged
nothing for 24 s. `INGEST_GOES_ON` allows 15.

Admission let a lane go beyond its backlog limit after an outage only while T gained ground. After 6 s without a gain the
limit applied again, and a lane that holds a whole outage's records is far over it, so every batch was refused. A lost
node can slow counting that much. `CatchingUpTest` shows it: with counting slowed for 60 s, a site acknowledged nothing for 55 s.

Our first guess was the lane's new leader, which began with no memory of the outage. In the test, a failover alone did no
harm. The state now belongs to the node all the same.

**Fix.** Going on at the full rate would never let T catch up on a cluster that has become too slow. So the rate is halved
for each 5 s over which T loses ground, and is restored when it gains. It never reaches zero: a lane takes at least one batch
every 5 s. See [admission](../admission.md).
