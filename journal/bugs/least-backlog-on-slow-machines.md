# The least backlog is too much for machines that count very slowly

Five new nodes and their load driver shared three cores, and were offered 50,000 records a second. They counted about 7,000, and fewer in their first seconds.
In five runs, sampled every 5 s, T was at most 11.3, 11.6, 12.7, 14.5 and 17.0 s old. On a busy host it had been 19 and 21 s.

**Found by** a developer, on real processes, after [a larger allowance for cold lanes](cold-lanes-let-in-too-much.md) had been cut.

**Cause.** A lane could hold 10,000 records above T, whatever it has measured, or it could never show that counting has got faster. Ten lanes thus hold 100,000.
The runs took exactly that many at once, and then nothing for 10 s. A cluster that counts under 6,700 records a second needs more than 15 s for them.

A later check gave ten nodes a memory budget of 6 MB, so that they counted 2,200 to 7,600 records a second. The lanes kept filling up again, and T was stale for five minutes, until the producers stopped.

**A first fix.** A long overload no longer keeps T stale. While batches are waiting, records that took over 10 s to be counted make room for only half as many, until the lane holds 1,000 (`BacklogLimit`).
Records that take under 7.5 s let that least backlog grow back. On the simulated runtime T had stayed 20 s old, and is now fresh again within a minute. This was not tried on real processes.

**Fix.** T could still be stale as the overload began, since the first backlog was taken before anything was known. The least backlog now [begins at 1,000, and grows by what has been counted](../seen-counted.md). [A quicker way of shrinking it](least-backlog-outlived-its-speed.md) has replaced the first fix.
Each lane still takes one whole batch of up to 10,000 records. So machines that need over 15 s for one such batch from every lane need smaller batches.

**Cost.** A lane that has refused batches while T was over 10 s old may hold a burst back sooner, until up to 9,000 more of its records have been counted promptly.

**Test.** `LeastBacklogTest.aLongOverloadOfSlowMachinesDoesNotKeepTStale` and `UnweighedBatchesTest.aClusterThatCountsVerySlowlyLetsInNoMoreThanItCanCount`.
