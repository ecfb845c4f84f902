# Turning retention on makes T stale, and crowds out ingest

**Found by** a tester, on real processes. A resting cluster had 10 million edges. After `tercet retention 10s --yes`, T was 39 s old, and a site had no acknowledgement for 19 s. The command had said that about 0 edges were older than that, and all of them left.

**Cause.** All edges that are due leave within a thirtieth of the window, or 20 s, whatever that costs (`Sweep`). Expiry cannot be refused, as batches can.

**Still open.** The pace must slow down while T is late, by a rule that can still be recounted from outside. It shares its cause with [a hub that expires in one epoch](hub-expires-in-one-epoch.md).

**Test.** `UnpacedWorkTest.expiryLeavesTFresh` is expected to fail.
