# Changing shape without a recount

**Problem.** Nodes come, go and die, and a site may be lost, all while ingest runs.

## What came before: generations

Every change started a new *generation*, which recounted all history beside the old one and took over when it had caught up. It was about 60 lines, one path served every case,
and every replan exercised the code that a disaster would need. Growing from 30 to 40 machines under 2M records/s, with 1.07 billion edges, took about 100 s with a p99 of 1.3 s.

But memory went from 65 GB to 139 GB at the peak, so machines had to be added before the present ones were half full. A recount could not be called off, which took
[an estimate of its growth](bugs/replan-waits-for-a-dead-generation.md) and [evicting old graphs](bugs/recount-past-the-budget.md) to make safe. After a retirement T stood still for the whole recount.
On a larger graph at full load, a recount did not finish. The time grew with the graph, not with the change.

## Now: one kind of move

The number of parts is fixed, and every replica of a part is the same function of the lanes. So a move needs no agreed epoch and no handover of state. A node is added to the part's list, and fills itself
exactly as a replica with an empty disk does. The old one is dropped when all that stay are caught up and verified, at two sites. Adding a node, removing one, a dead node, a retired site and a restored one differ only in the goal.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who moves | Every site leader, by compare-and-set on the record | One elected controller | All state is in the record, so there is nothing to fail over, and a race costs one write |
| A second change midway | A new goal, computed from where the replicas are | A queue of changes | A node that comes back keeps its replicas, and their successors are called off, with no code for that case |
| Who is given up | Only a neighbour, by its site leader | Any node that is silent | A site that is down has no leader to give up its nodes, so an outage copies nothing across the WAN |
| Placement | Keep, fill the emptiest, then shift while two nodes differ by more than a part | Rendezvous hashing | With about six replicas to a node, hashing is far from even, and knows nothing of sizes or room |
| Leaders | Swap the order of two replicas, along a chain if need be | Moving replicas | It copies nothing |
| When T waits | For each tally's home site, unless that has no replica near T | For the best replica anywhere | A slow link to a home must show in T, or nothing would slow ingest down. A home that is filling must not stop T |

The planner's figures for the reference sites, with the default number of parts and each part's size taken from its duty's share of `carrier`. They are computed, not measured on a cluster.

| Nodes at a site | Parts | Adding a quarter: copied / a fifth of all bytes | Fullest node / its site's mean, afterwards | Removing one at each site: copied / what they held |
|--:|--:|--:|--:|--:|
| 4 | 8 | 0.83 | 1.25 | 1.00 |
| 8 | 16 | 0.83 | 1.25 | 1.00 |
| 20 | 40 | 0.83 | 1.25 | 1.00 |

**The cost of whole parts.** At worst a quarter more nodes relieves some old node not at all, because a part cannot be split. More parts make that finer, and cost gossip and messages.

## On a local cluster

Three sites of two nodes, on a machine that was overloaded by other work, with `carrier` at 90,000 records/s. During the load, a node was added, another killed, replaced and removed, a voter removed, and a second node added.
Each row is one run, and a full recount agreed with every answer in each.

| Links | What was throttled | Refusals | Record to answer, p99 | Oldest T in an answer |
|--:|---|--:|--:|--:|
| 30 Mbit/s | Shard files | 2,841 | 7.4 s | 6.0 s |
| 30 Mbit/s | Change logs and tallies too | 30,224 | 37.7 s | 16.4 s |
| 300 Mbit/s | Credits too | 0 | 2.2 s | 2.9 s |

In the first run, four fifths of a replica's bytes were its change log and its tally, which came as fast as the link allowed. Now `CopyThrottle` paces all that a move copies.
**That did not cure the narrow links, and the second run was worse.** The third run has the narrowest link of the reference sites, and does not show what the throttle is worth.

### Bursts

The throttle slowed the reader, and that does not slow a sender until HTTP/2's window is full. The window is 32 MB, or nine seconds of such a link, and live feeds queued behind it.
Now a copy from another site asks for half a second's worth of its share, and waits before it asks again. Pacing the sender instead would have made a feed look silent or slow, and be rerouted.
Only a tally's snapshot is paced by its sender, since it cannot be resumed. The share shrinks as T grows late, which covers a link that is busy, or narrower than the configuration says.

`NarrowMoveTest` copies a duty of 1.2 million edges over simulated links that are configured as 30 Mbit/s, with no ingest meanwhile. Each cell is the oldest T, and the time that the move took.

| | Links of 30 Mbit/s | Links that really carry 10 |
|---|--:|--:|
| The reader is slowed | 6.1 s; 52 s | 26.6 s; 77 s |
| Bursts of whole chunks | 2.9 s; 34 s | 5.4 s; 68 s |
| Bursts that end at an epoch | 2.2 s; 30 s | 3.6 s; 38 s |
| A new tally's credits, and patches of a log, in bursts too | 1.7 s; 39 s | 3.4 s; 44 s |
| **The reader tells its gateway that it is a move** | 1.2 s; 38 s | 2.1 s; 42 s |

The last step closed a race: the gateway had gone by its own copy of the record, and fetched megabytes before it heard of the move.

On real processes, three sites of two nodes had such links, and `carrier` at 90,000 records/s. After a minute, `tercet site take-region` sent the largest duty to the site that lacked it. The machine was busy with other work, each row is one run,
and a full recount agreed with it. This is another change than in the table above, so the two cannot be compared.

| | The move took | Refusals | Record to answer, p99 | Oldest T in an answer |
|---|--:|--:|--:|--:|
| Bursts | About 150 s | 34,199 | 19.3 s | 6.7 s |

All refusals came within half a minute, in which T waited for the new home's tallies. They were near enough to T to be waited for, but were still being throttled, and more so as T grew late.
Status said that nothing was left to copy, since it counted only shard files, and this young graph was all in its logs.

## A duty moves as a whole

**Problem.** Replicas moved part by part, but a site counts a duty only if it has all its parts. For most of a move, only the old home could count, with one replica of each part that had moved.
The simulation had at most three parts, and copies that took seconds, so it never saw this. With 6 to 24 parts and slow copies, [one node's death or a second change froze T](bugs/duty-left-part-by-part.md).

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When an old replica goes | When its own successors are complete, and both sites of the goal have every part of the duty | When every move of the duty is complete | They are the same for a move between sites. Inside a site, the second would keep a full disk full until the last part had moved, although the site can count throughout |
| When a node starts its next copy | When the last one is verified, which means that it has all that the lanes have dropped | When the last one is within 3 s of T | T may be waiting for the next part. And a site that has all parts can compute from the lanes, so it catches up even if copying is too slow |
| When a copy slows down to less than its usual share for a late T | Only if two sites can count the duty without it | Always | Otherwise T or the trimming of the lanes is waiting for that copy. Under overload T is always late |
| Whether T waits for a new home's tally | Only once it is complete | As soon as it is near T | The copy slowed down for T, and T waited for the copy, as in the run above |

The price is disk: a duty is at three sites for the whole of a move, and an order is refused if they have no room for that. The alternatives were reasoned about, and not built.
`MoveObstacles` has these rules. Each returns a reason in words, and both `Mover` and status ask it, so the reason that an operator reads is the one that applies.

With these rules, `NarrowMoveTest` failed once: T was 3.1 s old on links that really carry 10 Mbit/s, where it allows 3. The margin had been thin all along, so bursts are now 300 ms long, and the throttle reaches its least pace at 2.2 s and not at 3 s.
Yielding from 1 s on also worked, but slowed moves down wherever T is that old without any trouble.

| Ten seeds of that test | Oldest T | The move took |
|---|--:|--:|
| Before these rules | 2.3 to 2.8 s | 37 to 43 s |
| With them | 1.9 to 3.1 s | 39 to 43 s |
| With bursts of 300 ms | 1.9 to 2.7 s | 38 to 41 s |
| Yielding between 1 s and 2 s | 1.9 to 2.5 s | 43 to 51 s |
| **Bursts of 300 ms, and yielding between 1.5 s and 2.2 s** | 2.0 to 2.4 s | 38 to 42 s |

**Not solved.** A shadow site has one replica, so the death of one of its nodes stops the trimming of every lane until its parts have been copied across the WAN. Trimming sooner would break the first promise.
That copy now takes [between 40% and 80% of the link](bugs/moves-with-nothing-left.md), and nothing else has changed.

## Shadow sites

Each duty is counted at a second site, which is nearly free on the links if that is the lanes' partner. The first search priced a shadow by its disk alone, as half a home.
It put three of the five shadows at Oslo, which would have counted 98% of the graph. A shadow counts as much as a home does, so machines are now priced by disk and by work.

| Priced by | Shadows at one site, at most | WAN copies on `carrier` | Largest share of the disks |
|---|--:|--:|--:|
| Disk | 3 | 1.25 | 0.49 |
| **Disk and work** | 1 | 1.34 | 0.45 |

These are forecasts of `tercet plan`. **A surprise:** the best plan gives one duty no triples at all, since four duties share fewer classes than five. Its site still works, as a shadow.
Traffic without locality costs more than before: 2.5 copies under a plan made for it, and 3.1 under this one, against 4 for broadcast.

Shadows made `PlannerTest` fail, and its limits were raised in the same commit: the largest share from 0.38 to 0.5, and those copies from 2.5 to 2.7 and 3.2. The old limits cannot be met by this plan,
whose largest duty alone is 0.445 of the graph. The limits are now about 1% above the forecasts, at 0.45, 2.55 and 3.15.

## Replacing a voter

| Option | Needs | Built |
|---|---|---|
| ZooKeeper's dynamic reconfiguration | Our checks for [old disks](old-disks.md) would have to follow a membership that is itself on those disks | No |
| **The next node of the site takes over the voter's id** | Nothing new: it is the same voter with an empty disk, at another address | Yes |

Two nodes must never vote under one id. A voter therefore starts only after another voter has answered it, and they answer only the node that they know by that id.
Two sites have a third voter, so one site has two. If its list simply closed up, both would change holders at once; so the successor takes the leaver's place in the list.
The case that is left is a voter that is paused, replaced and then woken: it votes until it reads the record, about a second later. The runbook says to switch such a machine off.

## When replicas disagree

A recount used to settle it, and nothing can now. A majority vote was rejected, because one wrong graph gives the same wrong credits to every tally that reads it. So answers stop as before,
nothing moves or is deleted, and an operator empties the replicas that are wrong and says so with `tercet end-dispute`.

## Gossip

A node reports about ten graphs and ten tallies where it had one or two of each. Such a report took 2,317 bytes, and a site leader encoded it again for every receiver.
It is now packed once, with epochs as differences and only the fingerprints near T, and takes 1,025.
