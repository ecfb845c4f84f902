# Slow neighbours kept taking a lane from each other

All nodes started at once on very busy cores. The two nodes of a site fenced each other's lanes again and again, and the site acknowledged nothing for 22 s.

**Found by** a tester, on real processes. The logs were not kept. On the simulated runtime, with syncs that take up to 2 s, some lanes had no leader after a minute.

**Cause.** The second candidate begins its own takeover after 10 s, which fences a first that is merely slow. A fenced node waited only 2 to 4 s before it tried again, so if a takeover took longer than that, neither ever finished.

**Fix.** A node whose takeover was fenced also waits for as long as its own attempt took, up to 15 s, or until the lane has a leader. In those simulated runs every lane then acknowledged within 23 s, which is two such takeovers.
The fix was not tried on real processes that are as starved.

**Still open.** The second candidate still fences a first that takes over 10 s, so on such machines a lane misses the promised 15 s once.

**Test.** `SlowTakeoverTest`, in which `aSlowTakeoverEndsWithinThePromisedTime` is expected to fail.

**Cost.** If the rival dies in the middle of its takeover, the lane waits that much longer.
