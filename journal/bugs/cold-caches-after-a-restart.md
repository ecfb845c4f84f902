# After a restart of all nodes, cold caches make T stale

All nodes start again with a graph that is beyond their memory, and the producers send what they have kept. T becomes over 15 s old. Nothing is lost or wrong.

**Found by** [the run with 30 billion edges](../real-size.md#the-bottlenecks), where T was up to 59 s old. That build had [another rule for admission](../admission-by-debt.md). The present one has been tried only on the simulated runtime.

**Cause.** A lane that has just started has no measured speed, so it got [the first allowance](first-allowance-too-large.md), which depended only on its node's threads. That was meant for records whose rows are in memory.
[The trickle after a stop](fresh-and-stale-again-after-a-stop.md) did not help, since it ended once T was under 10 s old.

In the test, four lanes are on nodes that count 3.3 million records a second when warm.

| Cold counting is slower by | Threads | The lanes' allowances together | Oldest T |
|--:|--:|--:|--:|
| 8 times | 8 | 3.6 million | 7.5 s |
| 20 times | 8 | 3.6 million | **18.9 s** |
| 20 times | 2 | 100,000 | 4.3 s |

With a stop of 2 s and counting 32 times as slow, T was 41 s old, and nothing was acknowledged for 34 s. Once the allowance had been counted, T stayed fresh in every run.

**Fix.** The last row suggested the cure. A lane now [lets in only what it has seen counted](../seen-counted.md), and a restarted one has seen nothing.

**Test.** `ColdCachesTest` has the three rows.

**Cost.** Producers are held back for a few rounds after every restart, also where the graph fits in memory.
