# After a cold start, two sites believed the wrong one of their two clocks

**Found by** the simulation: `STAMP_IS_TIMELY`, a batch stamped 2,018 ms before it was sent.

**The run.** Three sites lose power. The clocks of one are set back 3 s. That site and one other restart, and the third
stays out of reach. The two are a majority, so they take batches.

**Cause.** The time is the median of the sites' clocks. Of two, a running node takes the one nearer to the time that it
already has. After a cold start it has none, and took the earlier, reasoning that a late clock only costs freshness. That
holds for seals, but not for stamps, which the guarantees keep within 2 s of true time. The error is bounded only by the
length of the outage.

**Fix.** The time first becomes known when most of the sites that are heard agree within 1 s, or when all are heard. Until
then ingest is refused with `not_ready`. T loses nothing, since it is frozen anyway while a site is missing.

**Later.** Counting only the sites that are heard was itself a bug, and so was the exception for two sites. The [rule that replaced this fix](wrong-clocks-in-a-split.md) covers all three.
