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

**Still open.** No fix was built. Lanes would have to refuse batches while T is fresh, for as long as a live replica is behind. One slow machine could then hold back all ingest, so the rule needs a bound and measurements on real machines.
Copying files instead of the log would not be enough, since the replica would then be behind by the time that the copy took.

Until then, send less until status says `redundant`, or give the nodes more memory. In the test, a node that had been down for 90 s caught up 89 s after the producer stopped.

**Test.** `BusyFollowerTest.aNodeThatReturnsCatchesUpUnderLoad` is expected to fail. It also checks that redundancy returns once the load ends.
