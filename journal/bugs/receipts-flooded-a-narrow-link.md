# The copy of a lane's receipts flooded a narrow link

A site with 4 MB of receipts came back from an outage while its links carried 2 Mbit/s, far less than was configured. T froze for 54 s, and then again about every 12 s.
The site acknowledged batches only in short bursts, and `redundant` did not return in the 100 s until the links were mended. Nothing was lost or wrong.

**Found by** a tester, on real processes. It came with the fix that [brings receipts home](receipts-left-at-a-stand-in.md).

**Cause.** A repair read 8 MB ahead, and wrote as much at once as the configured link carries in a second. So the whole segment queued in front of the lane's seals.
The copy timed out, was discarded, and began again.

**Fix.** A repair of receipts keeps only about 128 KB on its way in each direction. In the same case T stayed fresh once the new leader had read the receipts, and `redundant` returned after 73 s, with the links still narrow.

**What is left.** A new leader's own read of the receipts is not paced, as before. In this case it held T up once, for about 30 s, in which T was up to 13 s old and the site acknowledged nothing.

**Test.** `GentleRepairTest`.

**Cost.** Receipts are copied at roughly 128 KB for each round trip, so `redundant` returns later for a lane that has many.
