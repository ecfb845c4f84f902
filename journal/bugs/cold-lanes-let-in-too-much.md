# A new cluster on few cores lets in more than it can count

**Found by** a tester, on real processes, in one run of four. Ten new nodes shared eight cores, and T became 17 s old. On 15 cores it stayed under 4 s.

**Cause.** A lane that has been idle has measured no speed, so `BacklogLimit` lets it take at least 50,000 records unseen. On the simulated runtime that alone makes T 18 s old, when counting is slow. The real run was not traced.

**Still open.** No fix has been tried.

**Test.** `UnweighedBatchesTest.aNewClusterLetsInNoMoreThanItCanCount` is expected to fail.
