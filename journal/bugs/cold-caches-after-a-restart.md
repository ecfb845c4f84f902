# After a restart of all nodes, cold caches make T stale

All nodes start again with a graph that is beyond their memory, and the producers send what they have kept. T becomes over 15 s old. Nothing is lost or wrong.

**Found by** [the run with 30 billion edges](../real-size.md#the-bottlenecks), where T was up to 59 s old. That build had [another rule for admission](../admission-by-debt.md). The present one has been tried only on the simulated runtime.

**Cause.** A lane that has just started has no measured speed, so it gets [the first allowance](first-allowance-too-large.md), which depends only on its node's threads. That is meant for records whose rows are in memory.
[The trickle after a stop](fresh-and-stale-again-after-a-stop.md) does not help, since it ends once T is under 10 s old.

In the test, four lanes are on nodes that count 3.3 million records a second when warm.

| Cold counting is slower by | Threads | The lanes' allowances together | Oldest T |
|--:|--:|--:|--:|
| 8 times | 8 | 3.6 million | 7.5 s |
| 20 times | 8 | 3.6 million | **18.9 s** |
| 20 times | 2 | 100,000 | 4.3 s |

With a stop of 2 s and counting 32 times as slow, T was 41 s old, and nothing was acknowledged for 34 s. Once the allowance had been counted, T stayed fresh in every run.

**Still open.** The last row suggests the cure: a lane could get only the least allowance until its cluster has counted something since the restart. That was not built.
It would hold producers back after every restart, also where the graph fits in memory, and that cost has not been measured. Until then, let producers resume gradually.

**Test.** `ColdCachesTest` has the three rows, and the second is expected to fail.
