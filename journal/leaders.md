# Who computes an epoch

**Problem.** With the graph split by owner, the parts of a duty must exchange rows in every epoch, and each part has three replicas at two sites. Any node
may die in the middle of an epoch, and all may lose power at once. Reads from disk are the limit of a large graph, so every replica that looks records up costs a third of the machines.

## Options

| Design | Lookups for a record | Cost |
|---|--:|---|
| Every replica computes, and messages are feeds that are kept until the tallies are durable | 3 | The messages are 660 bytes for a new edge at degree 200, and pile up for as long as a site is away. A part whose replicas all restart needs messages that the others have lost too |
| **One leader at each of the two sites; the third replica copies changes** | **2** | A change of leader makes its team compute a few epochs again |
| One leader in all; the shadow site copies changes too | 1 | On `carrier`, half of the records are new, so the changes would more than double the traffic between sites. A dead node would stop T until its successor had started |

Only the second was built. The third exists as a state of it: a site that falls behind copies instead of computing, and so sheds its load by itself. So does a shadow site [once the disks are the limit](beyond-memory.md).
Measured on 10 billion edges with almost nothing cached, a record took 2.4 reads: two lookups, in 1.2 duties.

## Why no lock is needed

A message, a change and a credit are each a function of the lanes. So it does not matter who sends one, or how often. Each replica works out from gossip who leads, and two
that disagree for a moment only waste time. What remains is to get all leaders to the same epoch.

- **Keeping old messages** would need a bound, and then a second mechanism for when the bound is passed.
- **A coordinator** that names a starting epoch would need its own failover.
- **Chosen: the slowest wins.** Each leader starts where its own logs end, and asks the others for their messages from there. One that is ahead rewinds its shards, by undoing changes
  from its log. The log is never cut, so the epochs that are computed again are compared with it, which checks the node for nothing. The same rule serves a failover, a power loss and lost credits.

A replica that is more than 7.5 s behind another ([at first 3 s](larger-epochs.md#what-lost)) copies from it, and a site computes only while every part has a ready replica there. So either some site is advancing, or nobody is behind and all stay as they are.

## Measured

Twenty machines of four cores, eight parts, `carrier` at 2M records/s, on lossy links, at about `44c541f` to `1499ec6`:

- An epoch took a leader 35 to 45 ms, half of it waiting for the slowest team mate, in three rounds of messages. In the busiest duty it took 55 to 95 ms.
- So a backlog was worked off at 2.5 times real time, and in that duty at 1.1 to 1.7 times. The processors were the limit.
- When a node that led a lane was killed, T was at most 6.0, 5.2 and 6.9 s old in three runs. The graph's new leaders were in place after 1.7 s, and then waited for the lane's failover, which ended after 2.6 to 3.8 s.

## What went wrong

- **Dealing out a site's own lanes at their source.** It saved a hop. But every part then read the lane's log by itself, and with 60 leaders at a site that had all fallen behind, the lane's node sent 73 MB/s.
  They now share one cached read, as they do for a distant lane.
- **One slow feed condemned a link for everybody.** That was right with two nodes at a site. With 30 cold nodes of two cores, some feed was always silent, every link was soon avoided, the lanes' second copies moved from
  site to site, and the cluster never published a T. A link now needs complaints from one node in six. Such a cluster [has run since](large-sites.md).
