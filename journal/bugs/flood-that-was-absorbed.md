# The overload test failed on a machine that was too fast to be overloaded

**Found by** `OverloadTest` in continuous integration. It expected refusals under a flood, and there were none.

**Cause.** The test was wrong, and the cluster was right. The flood was 72 senders, each of which sent a million repeats and waited for
the reply. A batch is [held for about 4.5 s](../admission.md) before it is refused, so senders that wait for replies are only slowed
down, unless their batches together take longer than that. Repeats are also the cheapest records to count. On 32 cores where the old
test passed, the cluster took 62 million of them a second, and the median batch was acknowledged in 0.7 s. The 501 refusals of that run
came from the tail alone. The failed run's history was not kept, so that it had no such tail is inferred.

**Options.**

| | |
|---|---|
| More senders of the same batches | They fill the node's memory for request bodies, and get `buffers_full` without admission being asked. |
| Limit the nodes' CPU | It slows the front door as much as the counting, and [starved nodes](overload-and-a-death.md) miss the 15 s for reasons that refusing cannot cure. |
| A growing clique | It is costly, but the checker would have to recount its triangles, and is far slower than the cluster. |
| **A growing complete bipartite graph** | Every edge is new, and costs more than the one before. It closes nothing, so the checker only adds up the saved batches. |

The first three were not built.

**Fix.** `Flood` sends the last of these in batches of 20,000, and adds a quarter more senders in every second without a refusal. The tests
wait for `falling_behind` in particular, and only then start their clock. The flood's batches now have sequences, so the checker
also proves that the refused ones were never counted, which it could not do for repeats.

| One run each, beside other work | First refusal after | Refusals | Stalest answer |
|---|--:|--:|--:|
| 32 cores | 5.0 s | 8,951 | 6.3 s |
| 6 cores (`taskset`) | 5.1 s | 10,107 | 10.9 s |
| 32 cores, and a node is killed | 6.0 s | 16,646 | 10.4 s |
| `LaneGate` changed so that counting always has room | none in 30 s | | **39.2 s: fails** |

In the last run 320 million records were acknowledged and 5.5 million counted. Two more runs with a node killed, on a busier machine, reached 12.3 and 17.3 s,
which was [a bug in admission](moved-lane-taken-for-idle.md).

An answer's staleness includes the time that it takes. In a later run without a kill, at a load average of 108, counts were at most 5.7 s old, but a listing of
triangles took 5.6 s and arrived 10.4 s stale.

**Batches of a million.** The new flood has none, so `FloodTest` sends them in simulated time: 24 senders at each of three sites, while a lane's leader is killed and started again.
Lanes, feeds and gossip are real. Counting is a stand-in that takes two seconds for each batch, and no batch has a million records' worth of bytes.

| Counting takes, for each batch | Oldest T |
|---|--:|
| 0.2 s (not kept, since it takes a minute to run) | 5.2 s |
| 1 s | 10.7 s |
| 1 s, with `BacklogLimit` changed to allow three times as much | **20.3 s: fails** |
| 2 s | **19.7 s: fails** |
| **2 s, with turns (the test)** | 12.3 s |

That test has no HTTP, heap or recount. So the old flood is back beside it, as a third case of `OverloadTest`: a million repeats in each batch, 500,000 new records/s, and a node that is dead for 18 s.
It starts with the old 72 senders, and adds more in every second in which all batches were saved, so that a fast machine is overloaded too.

**The 19.7 s were a bug.** A lane that had room took one more batch of any size, so six lanes brought six million records at once each time that T moved, and a new leader added a seventh.
Lanes now [take turns](../admission.md#the-rule) with such batches. The 12.3 s that remain are the first six, which an idle cluster takes before anything has been measured.

**Other tests.** All that use real time were then read for the same mistake. `WarmUpTest` needed a record acknowledged within 15 s, and
now runs once, until 50,000 are. `WanTest` needed a small transfer to end within 2 s, and now allows it 20 s. `LinkFaultTest` also expects refusals,
but its links are capped and its senders do not wait, so a faster machine changes nothing.
