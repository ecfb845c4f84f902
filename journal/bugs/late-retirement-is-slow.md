# A retirement after hours took over 30 s to make T fresh

A site has been away for more than twenty hours, and is then retired. T leaps over the first hours at once, and has to work through the rest. Nothing is lost or wrong.

**Found by** a developer, by reasoning, while [designing the tally](../tally.md). The simulated runtime shows it with a smaller limit.

**Cause.** A tally kept about 200 bytes of heap for each epoch beyond a frozen T, and waited once it had 150,000 of them.

This page used to say four hours, which goes by epochs of 100 ms. But lanes fill only one epoch in 500 ms while T is late, so a site that is lost in the evening and retired next morning is within the limit. With a limit of 600 entries, T was fresh 0.1 s after a retirement that came 275 s after the load began, and 21.5 s after one at 600 s.
Lanes that are near [their share of an epoch](../bounded-heap.md) use the other epochs too, which halves the time at the default `epoch_ms`.

**Fix.** The older headers [leave the heap](../credits-in-bulk.md#the-headers), and the limit is gone.

Two [runs on separate machines](../evidence.md) also took 74 and 120 s, after an overload or a backlog at the loss. They have not been repeated since lanes began to go by what is counted during an outage. On the simulated runtime, T is then fresh in time.

**Test.** `LateRetirementTest`. Its machines are twice as slow as they were, since a faster tally had brought it under 30 s. `UnpacedWorkTest.aRetirementMakesTFreshIfTheSiteWasLostInAnOverload` passes.
