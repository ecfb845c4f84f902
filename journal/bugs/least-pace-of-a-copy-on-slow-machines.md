# The least pace of a copy is too much for very slow machines

During a change of triples, T becomes over 15 s old on machines that cannot add edges at even a sixteenth of the full pace, which is 1 MB a second for each part. Nothing is lost or wrong.

**Found by** a developer, while making such copies [begin slowly](copy-beyond-memory-held-t-back.md), and shown on the simulated runtime. It has not been seen on real processes since that fix.

**Cause.** A copy begins at an eighth of the pace at the least. It pauses once T is 3 s old, but only from the horizon on, which is 10 s ahead. So 13 s of steps must still be taken, and work that takes twice its time makes T stale.

**Still open.** A smaller first pace would only move the threshold, and would lengthen every change beyond memory. The first steps would have to be sized by what an edge has lately cost on those machines.

[A patch](../../experiments/admission/README.md#the-first-pace-of-a-copy) does that. T then stayed fresh in the test, but the copy did not end in the five minutes that the test allows. That was so whether it began at the leaders' measured speed or at half of it. We did not find out where the time went.

Until then, give the nodes more memory or faster disks before such a change.

**Test.** `SlowTransferTest.soDoesOneOnMachinesThatCannotKeepTheLeastPace` is expected to fail.
