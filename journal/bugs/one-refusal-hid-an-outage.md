# One refusal just before a site's loss was noticed shut a lane for 15 s

**Found by** a tester, on real processes. A lane acknowledged nothing for 15.5 s, and refused batches of eight records.

**Cause.** The lane was just over its limit when the site was lost, and refused a batch before the loss was known. A node that is refusing believes no fault until T is 15 s old, since overload can make nodes look dead. Until then it had no allowance at all.

**Fix.** Once a missing site or role has made T 10 s old, a lane that was not overloaded takes a batch every 5 s.

**Test.** `LockedOutTest.aRefusalJustBeforeASitesLossIsNoticedDoesNotShutTheLane`.
