# Status said redundant just after a heal

A site was cut off while records went in. For three seconds after the heal, status said `redundant`, and then for half a minute that the site was catching up. A node that was stopped on that word would have frozen T.

**Found by** a tester, on real processes.

**Cause.** A replica counted as caught up once it had reached T. But T had stood still through the outage, so it was as old as the replicas that had missed it.

**Fix.** While no site is missing, a replica's graph and tally must also be within 6 s of the furthest replica of their part. That holds for status, its metric and `/readyz`.

**What is left.** After a cut of under about 6 s, status can still say `redundant` a moment early.

**Test.** `HealedCutTest`.
