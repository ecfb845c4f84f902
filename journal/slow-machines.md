# Work leaves a slow machine

**Problem.** A team goes at the pace of its slowest leader. Both collapses on 40 machines began with one slow machine. And a node that was told to stop simply died, so every step of a rolling restart was a failover.

## One word in gossip

A node reports that it is fit, slow or stopping. Four choices that already existed prefer the fitter node: the graphs' leaders, the lanes' leaders, the gateways and the site leader.
The graphs' order also decides [who is hot](storing-replicas.md), so the twin wakes first, and the old leader goes on until it is ready. A node that is not fit still does whatever nobody else can.

We had planned to reorder the layout in the registry. Gossip needs no quorum, and leaves nothing to undo after a crash.

## Who is slow

[A race between twins](racing.md) now decides this. The rest of this section describes the rule before it.

`closing.Slowness` compares the leaders' own working time over 3 s. A node is slow after two such spells in which one of its leaders worked for over half of the time, and together they took twice as long as both their median team mate and the same part at the other site.
The factor is two because a site's only other node then does the work of both. Beyond memory [it is ten](bugs/handover-to-a-cold-neighbour.md). One node of a site steps back at a time.

It takes its work back after 2 minutes, and that doubles up to 32 while it stays slow. It does so sooner if its successors are busy, and take as long for a byte as it did. No test covers that early return.

**The first version never caught the slowest machines.** It judged only leaders that had led for 20 s without a break, in spells of 5 s. But a very slow machine puts its site 7.5 s behind within two spells, and the team then stops to catch up, which cleared the evidence.
The spells are now shorter, a break clears nothing, and the 20 s count from a replica's waking.

## Seen

`HandoverTest` relieves a slow node with no refusal, and keeps T under 3 s old through a rolling restart of one site. That is on the simulated runtime. One seed in 31 ends with an orderly stop, a crawling node and a storm. Of 16 such seeds none failed, and nine handed work over.

On six real nodes under 70,000 records/s, a node that got SIGTERM was gone after 4 s. Its twins had woken in 1.5 s, and its lane had moved. **T reached 3.5 s, against a target of 3.**
The four cores were shared with other work by then, and T had been 2.9 s old before the stop. Twenty seconds later lanes stopped sealing, a node took half a minute to join, and T stood still for the remaining two minutes.
We put that down to the starved cores, but did not repeat the run on free ones. [The yardstick](stragglers.md) tries a slow machine on real processes.

In that run two lanes found out only when their writes failed. Open ledgers now leave a stopping node too, and `HandoverTest` checks that none fails over. In [a later trial](../experiments/next-format/README.md#results) with seven stops and two kills on three cores, T's p99 was 2.5 s, and it reached 4.2 s.

## What is left

- ZooKeeper's leadership does not leave a stopping node, so stopping that voter costs an election.
- A starting node refuses batches until it has joined. Holding them would delay clients that could go to a neighbour at once, and opening the port later would silence `/livez`. Neither is tried.
- Replicas and tallies stay on a machine that remains slow.
- A leader that reads from disk may need more than 20 s to warm its cache after a restart. It could then be taken for slow, and be as cold at its next turn.
