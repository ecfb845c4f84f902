# A site whose large batches were all refused kept the other sites' out

One site's links carried 2 Mbit/s, and its producers kept sending batches of a million records, which it refused. Another site, with sound links, then refused every batch of 50,000 records for all 46 s of the run, although nothing was being counted.

**Found by** a tester, who wrote the scene for real processes. A developer made it fail with more producers and larger batches.

**Cause.** Sites take turns for [the tickets](slow-batch-in-every-lane.md), and the one that had saved a batch least recently went first. A site that saved nothing therefore always went first. Each of its tickets filled the backlog until it was handed back, a round trip later, and the next went to the same site.

**Fix.** A site's turn is used up when it gets a ticket, whatever becomes of the batch (`CostlyBacklog`).

**Cost.** A site whose lane refuses a batch for a passing reason waits for the others before it gets its next ticket. In `FloodTest` every site still saved batches in every flood, with each of thirteen seeds.

**Test.** `NarrowUplinkTest.aSiteWhoseLargeBatchesAreAllRefusedLeavesTurnsForTheOthers`. Without the fix, one batch of ten got in. With it, the sound site of the real scene saved all its batches, and waited for at most 4.9 s.
