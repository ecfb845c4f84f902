# The least backlog is too much for machines that count very slowly

Five new nodes and their load driver shared three cores, and were offered 50,000 records a second. They counted about 7,000, and fewer in their first seconds.
In five runs, sampled every 5 s, T was at most 11.3, 11.6, 12.7, 14.5 and 17.0 s old. On a busy host it had been 19 and 21 s.

**Found by** a developer, on real processes, after [a larger allowance for cold lanes](cold-lanes-let-in-too-much.md) had been cut.

**Cause.** A lane may always hold 10,000 records above T, whatever it has measured, or it could never show that counting has got faster. Ten lanes thus hold 100,000.
The runs took exactly that many at once, and then nothing for 10 s. A cluster that counts under 6,700 records a second needs more than 15 s for them.

**Still open.** Nothing was built. A smaller constant would only move the threshold, and would hold ordinary bursts back on every small cluster.
A least backlog that shrinks when T is late would not help either, since the first one is taken before anything is known. It would have to start small and grow, which changes how every cluster starts.

Until then, fewer lanes (`lanes_per_site`) or more cores avoid it.

**Test.** `UnweighedBatchesTest.aClusterThatCountsVerySlowlyLetsInNoMoreThanItCanCount` is expected to fail.
