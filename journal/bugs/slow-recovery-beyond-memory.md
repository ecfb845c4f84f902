# A node that returns does not catch up while rewrites limit the cluster

Ten nodes on nine cores had a memory budget that the graph outgrew. They were offered 25,000 records a second while nodes died and returned.
Status took 497 s to say `redundant` again, and T was up to 23 s old with all links up. The tester reported nothing lost or wrong.

**Found by** a tester, on real processes. The logs were not kept. What follows was seen on the simulated runtime, and may not be the whole cause of that run.

**Cause.** Admission holds the load at what the leaders can count, and looks only at T. A replica that is behind is expected to catch up by itself, because following needs no look-ups and so is cheaper than leading.
But a follower must rewrite its shards as often as a leader does. When memory is so short that rewrites are the limit, it is hardly faster than the leaders, and an overload leaves it no time to spare.

**What was tried.** Six simulated nodes with 1 MB each were offered more than they could count, and one was down for 30 s.

| What was slow | The node that returned | T at its oldest |
|---|---|---|
| Reads and writes of shard files, 2 ms each | Had caught up after 20 s | 17 s, before the fault |
| Only writes, 100 ms each | Was still behind when the run ended, 280 s later | 24 s |
| Only writes, 250 ms each | Was still behind when the run ended, 340 s later | 47 s |

In each run T was stale once, as the graph left memory and the overload began, and then stayed under 15 s. These clusters count only a few hundred records a second, so that is the known limit of [the least backlog](least-backlog-on-slow-machines.md).
The tester's run came before that bug was partly fixed. Whether it explains the 23 s is not known.

**Fix.** It has two halves, both of which come from [storing replicas](../storing-replicas.md).

- A replica that returns only stores, for as long as its twin is hot. It copies the log and the twin's newest files, and rewrites nothing, so it gains at the speed of the copy.
- The twin has meanwhile done two nodes' work, and may be behind itself. While a hot replica is behind and rewriting, its node takes no files for its storing replicas, except those that erasure demands.
  The leaders' nodes do take them, so it has more of its disk than they have. With the first half alone, the returning node was current after 60 s, but its twin was still behind after 300 s.

A hot replica can still lose ground while its node does the work of a dead one, or is slower than the others. That is a lack of machines, and lanes did not refuse batches for it while T was fresh.

**A failed attempt.** With [a patch](../../experiments/stragglers/README.md), the lanes slow down when a site's replica advances, but has lost 20 s against the clock. They keep at least a thirty-second of their rates. `aSiteWithSlowerDisksKeepsUp` allows 360 s.

| When the lanes slow down | In one run of that test |
|---|---|
| After twelve slow spells of 3 s, and only until a twin wakes | The site never caught up |
| After two slow spells and a loss of 20 s | It was near T after about 340 s, but status did not say `redundant` in time |
| After one slow spell and a loss of 6 s | The lanes slowed only about 5 s sooner, and it was still 2 minutes behind at the end |

The slow site stands nearly still for its first 40 s, and so looks like one that is paused, for which refusing batches would do nothing. It then has those 40 s of full load to work off.
Meanwhile all ingest was held to a thirty-second for five minutes, with T fresh. That is worse for producers than the missing redundancy, which status reports.

**A bound.** The lanes now [slow down once the site has lost 15 minutes](../second-site-pace.md), to two thirds of what it stores. That is far later than the test allows, and was tried only on a model of the site.

**Test.** `BusyFollowerTest.aNodeThatReturnsCatchesUpUnderLoad`. `aSiteWithSlowerDisksKeepsUp` is expected to fail. The tester's run on real processes was not repeated.
