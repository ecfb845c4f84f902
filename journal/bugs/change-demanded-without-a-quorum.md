# The simulation demanded a change of nodes while most voters had no power

**Found by** seed 3000201, once other fixes had given it a new course. A storm cut the power of the site that had two of the three voters. The act then demanded that a change of nodes be accepted, before anything was switched on again.

**Cause.** The test was wrong, since nothing may be accepted without a quorum. The storm leaves such an order for the recovery to give again, but `MoveActs.secondChange` gave it first.

**Fix.** The act still demands the change at once if most voters are running. Otherwise the recovery demands it, with the same time limit, as soon as they are started.

Seed 3050204 later showed a rest of it. The act counted the three voters that a real cluster of two sites has, but the simulated registry has only one at each site, and needs both. The act now counts those.

**Test.** Those seeds and 3000219, on the commits at which they failed.
