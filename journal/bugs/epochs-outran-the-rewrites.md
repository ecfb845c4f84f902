# A node passed its memory budget when epochs outran the rewrites

In an overload, a node with a budget of 64 MB reported 3% more than that.

**Found by** `LimitsTest.aGraphThatOutgrowsMemorySpillsAndStillAnswers`, on real processes that were short of cores. The simulated runtime shows 10% with a slow disk.

**Cause.** Once the deltas had filled their share, the caches took all the rest. Each of a node's replicas may still apply one more epoch, and the caches gave way only after that.
Status does not break a node's memory down, so this cause was traced in the simulation, and not in the run that found the bug.

**Fix.** The caches always leave the deltas some room, and give way when half of it is gone.

**Test.** `MemoryTest.epochsThatOutrunTheRewritesStayWithinTheBudget`.

**Cost.** While rewrites are behind, the caches are smaller by 32 MB or 2.5% of the graph's memory, whichever is more, and on a small node by at most 15% of that memory.
