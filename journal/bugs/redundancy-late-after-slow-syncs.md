# The simulation demanded a copy while its sync was still running

**Found by** the simulation, with seed 1000033. Syncs took up to 120 s on every node, one node replaced another, and a site was destroyed. When the 120 s for recovery were over, T was 1.1 s old, but status still said that `e-1` had not got all of one part on its disk.

**Cause.** The judge was wrong, and not the system. Healing a disk makes later syncs fast, but one that has begun takes its time. We let the seed run on, and logged what was left of each node's syncs at the heal. That was 93 to 117.3 s, with the longest on `e-1`. Redundancy was whole 3.3 s after that sync had ended. Until then status was right to deny it.

**Fix.** `Recovery` still allows 120 s from the heal. If a sync runs for over 105 s of them, copies and moves get 15 s from that sync's end. T, status and readiness get no more time, which a reviewer asked for.

**What failed.** The seed was first marked as a known bug, on a guess. We then allowed 3 s after the sync, which is the judge's time for gossip alone, and left the replica none to finish its write. Ending the syncs at the heal would have changed the fault, and no seed would then recover beside a sync that hangs.

**Test.** The seed runs with all the others again.

**Cost.** None to the product.
