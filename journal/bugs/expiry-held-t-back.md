# Turning retention on made T stale, and crowded out ingest

**Found by** a tester, on real processes. A resting cluster had 10 million edges. After `tercet retention 10s --yes`, T was 39 s old, and a site had no acknowledgement for 19 s. The command had said that about 0 edges were older than that, and all of them left.

**Cause.** All edges that were due left within a thirtieth of the window, or 20 s, whatever that cost. Expiry cannot be refused, as batches can. The command counted edges by their ages, which none has while retention is off.

**Fix.** Each leader measures how long it takes for an edge that arrives or departs (`CountingCost`). If the edges that are due would take too long, [they are paced](hub-expires-in-one-epoch.md), and get a third of the time.
A paced era is slowed again only if its departures alone would make T late. Otherwise a steady overload would stretch the slack without end, and nothing would expire.
The command now says that all edges will leave, and how much longer they may stay.
At first this held only if the edges were due in the first slack. With a window of over about 35 s they [were paced too late](expiry-paced-too-late.md).

**Test.** `UnpacedWorkTest.expiryLeavesTFresh` and `turningRetentionOnIsSaidToTakeAllEdges`, and `PacingTest`.

The first case was run again on three cores: with 11.6 million edges, T was at most 5.7 s old, and nothing was refused.

**Cost.** Such a backlog stays about three times as long as it took to count. In that run the slack was 446 s instead of 20 s.
