# The copy of a lane's receipts flooded a narrow link

A site with 4 MB of receipts came back from an outage while its links carried 2 Mbit/s, far less than was configured. T froze for 54 s, and then again about every 12 s.
The site acknowledged batches only in short bursts, and `redundant` did not return in the 100 s until the links were mended. Nothing was lost or wrong.

**Found by** a tester, on real processes. It came with the fix that [brings receipts home](receipts-left-at-a-stand-in.md).

**Cause.** A repair read 8 MB ahead, and wrote as much at once as the configured link carries in a second. So the whole segment queued in front of the lane's seals.
The copy timed out, was discarded, and began again.

**Fix.** A repair of receipts keeps only about 128 KB on its way in each direction. In the same case T stayed fresh once the new leader had read the receipts, and `redundant` returned after 73 s, with the links still narrow.

**A second cause.** A new leader's own read of the receipts was not paced. In this case it held T up once, for about 30 s, in which T was up to 13 s old and the site acknowledged nothing.
On the simulated runtime the same case was worse: T had not moved again when the run ended, four minutes later. By the code, a read that times out is asked for anew, with all that is read ahead, while the earlier replies still fill the link.

As a trial, every reader of a log was limited to 128 KB ahead. In the simulated case T then stayed fresh, but the site still acknowledged nothing for nearly 30 s. The trial was not kept, since it slows every other read of a log too.

**The second fix.** A reader of receipts begins with 128 KB on its way. It asks for more at once while replies take under 500 ms, and for less when they take longer. A fixed limit would have cost a wide link 8 s for these 4 MB, at a round trip of 250 ms.
In one run on real processes, with 100,000 receipts, T then stayed under 2.3 s old once it had caught up. The site took its first named batch 27 s later.

**Still open.** A lane takes no named batch until it has its receipts, or it could not recognise a resend. Over 2 Mbit/s, 4 MB take at least 16 s. Those refusals are explicit.

**Test.** `GentleRepairTest` and `ReceiptsOverNarrowLinksTest.soAreFourMegabytesOfThem`. `aNamedBatchIsTakenMeanwhile` is expected to fail.

**Cost.** Receipts are copied at roughly 128 KB for each round trip, so `redundant` returns later for a lane that has many.
