# A recount starved the generation that answers

*This bug was in the earlier storage, which has been removed.*

**Found by** the first run of `SiteFaultTest.aLostSiteMayBeRetiredReappearAndBeReplaced` at full length, on 8 cores, where T grew 29.2 s old while
a site was restored. A [recorded history](../evidence.md) met it too, with 30.7 s.

A recount is always behind, so it always has work, and it had the same right to the processors as the generation that answers. Also, the restored site was
out of reach while it started, which counts as an outage and so excuses admission, although T did not yet depend on that site.

**Fix.** While T is over 3 s old and could move, a recounting slice waits up to 2 s before each step. It is slowed, never stopped, so a recount ends even under
overload. Only a site with parts in the answering generation makes an outage.

"Could move" was at first [judged wrongly](replan-waits-for-a-dead-generation.md).

The price is a slower recount on machines with nothing to spare.
