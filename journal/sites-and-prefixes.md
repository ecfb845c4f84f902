# Adding a site, and moving a prefix

**Problem.** A site used to be four things at once: a place with lanes, a place for replicas, a voter, and a region with its duty. Only the first two can be added cheaply.

## A site without a region

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Its region | None | A new one | A new duty would need its own origin in every log and tally, and the hash would move most numbers that have no prefix. The site can [take over a region](#moving-a-region) instead |
| How it joins | As a retired site, which is then restored | A joining state of its own | Another site already seals a retired site's lanes, nothing waits for its nodes, and restoring is tested |
| When its lanes count | From new rules, ordered once those lanes have leaders | At once | All holders of a class must read the same lanes in each epoch, and a lane without a leader would hold T back |
| Its voter | None | ZooKeeper's dynamic reconfiguration | The checks for [old disks](old-disks.md) rely on a fixed set of voters, and a fourth or sixth voter survives no more failures |

Restoring is refused until T has passed the first epoch of those rules. Its lanes have been sealed through T by then, so no batch can get a stamp in an epoch that was computed without them.

On a real cluster with TLS, a fourth site was added to three. It took batches, one of the first three was then killed and retired, and the new site took over shadows of two duties. All 20,197 counts agreed with a full recount.
No load ran during the two commands, which took 22 s; the simulation covers that.

## Moving a region

A duty could already have its home at another site, while its own was retired. So the record now names a *seat* for each region, and `Planner` takes a duty back to its seat where it took it back to its founding site.
The rest is ordinary [moves](moves.md), which carry the graph and the tallies as files. This is how an added site comes to own subscribers.

## Moving a prefix

**This has been removed** ([why](#why-it-was-removed)). The code is kept in [experiments/moving-prefixes](../experiments/moving-prefixes/README.md).

A number's region decided three things. The first design moved all three, and was never built. It became simple once we saw that the third is independent of the other two.

| A region decides | What happens to it |
|---|---|
| The class under which a lane files a record | Both classes, while the prefix moves |
| Which duties hold an edge, and which counts a triangle | They are copied as for [a new plan](new-triples.md), and switch at one epoch |
| Which tally has a subscriber | Nothing. That goes by the founding prefixes for ever |

**Why it is exact.** A duty may hold any edges besides those that it needs, since it credits only its own triples. So during the move it holds an edge if it holds its class under either set of prefixes.
Each duty in turn copies the edges that it counts to those that will need them. Then the rules switch the prefixes, and every triangle has exactly one duty before that epoch and one after. Credits are only changes, so no tally notices the switch.
Listings use the prefixes of the epoch that they ask about. `PrefixStages` works out from the two sets alone which duties must be read, and skips the others.

### The lanes

A batch is packed before it is stamped, and a lane does not know the rules of the epoch that it stamps: two sites in a minority go on acknowledging batches while the others order new rules.

| Option | Why not |
|---|---|
| A lane that is beyond the horizon sends its batches to every duty | Every split would leave a backlog of three times the traffic, also in clusters that never move a prefix |
| The lane packs again when it is read | It could serve nothing beyond the horizon, and references to the partner's copy would not work |
| **Ask every lane first** (chosen) | A move cannot start while a site is cut off, but it could not have gone on either |

The record says which sets of prefixes the lanes pack by, and a leader refuses a batch that was packed by an older record; the node that received it packs it again. Before the first rules of a move, every leader must answer that it knows the new record,
and confirm an append to show that it still leads. Its successor reads the record before it stamps, as it already did for retirements. The old classes are given up once T has passed the switch.

### Why the totals stay

A total cannot be counted again from the graph, so the new tally would have to take it from the old one. That makes one permanent record depend on another's history at an exact epoch, also during recovery, and needs both to keep the subscriber
for `history_s` while only one ranks it. An error there loses counts for good. A subscriber takes 40 bytes in a tally, and about 1,400 in a graph at degree 200, so nearly all storage and work moves without it. The price is that credits cross the links, and **we have not measured it**.
Credits can take nearly as many bytes as the records do, so moving a prefix between two regions may save no traffic at all.

### Checked

The simulation's family of prefixes moves them under faults, retention and erasures. A test, which has been removed with these moves, failed if a move did not wait for the lanes, and if the drop was left out; the two were tried together.
In `ShapeTest`, on eight real processes at 50,000 records/s, a site without a region took one in 16 s, and then another region's prefix in 173 s, of which 130 were the wait for `history_s`. A node was killed during the copy.
T was at most 3.4 s old, and every answer agreed with the recount. That graph had 7 million edges, so **it says nothing about the pace on a large one**.

### Why it was removed

It worked, and no wrong answer was ever traced to it. But it cost more than it gave.

- It left the totals behind, so it may have saved no traffic, and a site that was cut off could not answer about its own new subscribers. Restoring a backup into a new cluster does the whole job.
- It was on the path of every record. Each batch carried a number for its packing, and every look-up of a class allowed for two sets of prefixes. Any work on speed would have had to carry that along.
- A planted bug in it, a move that did not wait for the lanes, gave a wrong count that 300 seeds did not notice. Only one directed test did.

Our wrong guess was that a feature is worth having once it has become simple to build. The price of removing it is that a change of prefixes now needs a second cluster.

## What is left

- The number of regions is fixed, so no more sites can own subscribers than did at founding.
