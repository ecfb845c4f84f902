# After a restore or an upgrade, expiry can make T stale

A cluster holds many edges that are costly to count, and none of its replicas has measured them. If they fall due together, they leave too fast, and T is stale until they have gone. Nothing is lost or wrong.

**Found by** a developer, while mending [the same after a restart](expiry-after-a-restart.md). It was shown on the simulated runtime, by deleting every replica's measure, and was not tried on real processes.

**Cause.** Expiry is [paced](expiry-held-t-back.md) by what edges cost when they were counted. A restored cluster has not counted its edges, and a build from before that fix kept no measure. Only later traffic is known then, or else a constant is assumed.

**What was tried.** The constant, `assumedMicrosPerEntry`, was raised from 4. At 40 the test still failed, and at 500 it passed. That was not kept, because it only moves the limit, and makes cheap edges stay 125 times as long:
by the rule for the pace, a part with 10 million entries would take about four hours instead of two minutes. A later measure could not shorten that, since an era is not sped up while its backlog is leaving.

**Eased.** While T is late, the edges are surveyed every 15 s, so a wrong pace is corrected once a leader has measured eight epochs. Under a long window that had taken hours. No test shows this by itself, since the window of the test below is short.

**Still open.** The steps up to the horizon are settled by then. A backup could carry the measure, but that changes its format, and it may be restored on other machines. Expiry would have to begin slowly and measure itself, which would make edges stay longer than the load explains.

**Test.** `UnpacedWorkTest.expiryLeavesTFreshIfNoReplicaHasMeasuredTheEdges` is expected to fail.
